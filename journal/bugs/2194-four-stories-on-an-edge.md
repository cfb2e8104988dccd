# 2194: Four stories on an edge

**How it showed.** Changes that only shifted the timing of every run made these fail. Each fix below was checked only on its story's own four seeds.

| story | cause | fix |
|---|---|---|
| a slowed node keeps up or loses its shards | A worker took itself for alone after two neighbouring indexes, and left its relay. Its direct pushes overloaded the slow leader, and again came side by side. | It takes 16 in a row. |
| a node loses half its CPU | A starved leader that kept up was voted out by chance, at a delay of 39 ms. Between machines that happened at 38 and 63 ms. | The margin is 56 ms in place of 19. |
| one relay is mute, and the other loses answers | The client waited 4 s for an answer that later ones had shown to be lost, and 4 s more at the mute relay. | It then waits 1 s. |

**The margin is still narrow.** With 38 ms that story fails, and with 75 ms the one whose backlog waits at the workers does. Lowering it, or the share at which a node is saturated, did nothing for the first story.

**The fourth** is the expected failure of [1042](1042-open-a-push-waits-behind-its-workers-backlog.md). Its slowest push now takes 19 to 45 s, by the seed and the timing, against a limit of 40 s. The bug is not fixed, so the story goes on with slower rows, where a push takes 73 s.
