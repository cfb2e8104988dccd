# 3190: Two layouts of a message's head

Level 1 had been frozen at a commit that was never released. Against release 0.3.0 (b4c82adb), fourteen types of message had gained or changed fields,
and postcard cannot pass over a field. A comparison of every serialized type in the two trees found them. No stored record was among them.

The options were weighed, and only the last was built:

- A second variant for each changed message would double `Body::Raft`, `Body::Status` and more, in all the logic that matches on them.
- A trailer of the added fields would hide them from the forger, and cannot express `Changes` and `Fetch`, whose fields changed.
- One bit of the head's length names a layout, and the first layout leaves the added fields out. A frame takes the layout of its sender's
  active level, and a request or a response the first one that can hold it. Serde passes no context to a field, so the codec sets a thread-local for one head.

`golden/level-1` was written by running today's golden tests inside b4c82adb's tree, and today's code is held to those files.
