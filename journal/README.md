# Journal

The journal says why embedps is built as it is, with the options that were tried, their numbers, and the guesses that were wrong.
An entry describes the program as it was on that day. [The docs](../docs/index.md) say what holds now.

| Folder | What an entry records |
|---|---|
| [decisions/](decisions/README.md) | One design decision: the problem, the options and the choice. |
| [measurements/](measurements/README.md) | A series of runs, and what it showed. |
| [reviews/](reviews/README.md) | A check of finished work: a second reading, an attempt to break it, or a check of the promises. |
| [bugs/](bugs/README.md) | One bug: how it was found, its cause and its fix. |
| [patches/](patches/README.md) | Code that was tried and not merged. |

All folders share one series of four-digit numbers, and a higher number is later. Comments and older entries
leave out leading zeros: to find "journal 095", run `ls journal/*/0095-*`. Add a new entry to its folder's index.
