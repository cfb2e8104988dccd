# 4603: One command drains a node for its reboot

A rebooted replica needs the word of every other one. In memory mode a crashed replica has none to give, so a crash beside a planned reboot needed `recover`. Among 1,536 nodes that would be about twice a year.

`embedps drain --reboot` drains the node, runs the operator's command, waits for a process that is younger than the drain's end, and undoes the drain. It adds nothing to the protocol.
The price is two copies of the node's rows, and room for them elsewhere.

- A state in the map that ends by itself at the node's next start would survive the command's interruption. But a crash of the node during the drain would end it too, just before the reboot.
- Only taking the node's votes away would copy nothing, but leaves two voters, of which a crash in memory mode loses one.
- The reboot's command may fail without ending the wait, since `ssh HOST reboot` usually does.
