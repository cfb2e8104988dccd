# 3034: A full line starved some workers

**Found by** the tester of known issues. Some workers got nothing saved for over a minute, while others went on.

**Cause.** A declined worker pauses for up to 8 s, while one that has just been served offers again at once, and so takes the free place.

**Fix.** A full line turns away whoever has tried for the shortest time, even from inside it. Keeping a free place for the longest waiter would have left the log idle during that one's pause.

**Cost.** Each offer to a full line takes one pass over it. [1042](1042-open-a-push-waits-behind-its-workers-backlog.md) has another cause, and stays open.

**Test.** `a_full_line_turns_away_whoever_has_tried_for_the_shortest_time`.
