# 5020: Guides say what to do, and the journal is sorted

**Problem.** In [a trial](../reviews/5026-a-trial-as-a-user.md#the-docs), the guides "start well, and then sink into corner cases", and five sentences could not be understood at all.
Each fix had added a sentence to the guide that it touched, and a wish for short pages had then compressed those sentences.
The journal had over a thousand entries, of which 1071 sorted between 107 and 108, and nothing said which decisions still held ([5027](../reviews/5027-a-design-review-of-0.4.0.md)).

## The guides

| Option | Verdict |
|---|---|
| Delete the rare cases. | Most are limits or promises that still hold. Whoever meets one needs it. |
| Move them to the docstrings. | Many span several calls, or concern a command. |
| One page of all rare cases. | It would have about 4,000 words on five subjects. |
| **One reference page for each large guide** | Chosen. The guide says what to do and links to the exact rule. |

The docs grew, since a sentence that needs one reading is often longer than one that needs two. Every heading that another page linked to stayed in its guide, so no link broke.

One of the five sentences was also wrong. It said that a shard holds 16 MiB of rows for each candidate for admission. Since [bug 3420](../bugs/3420-an-alteration-made-a-crowd.md), the bound is the same for every table.

## The journal

Entries were moved by a script, which also padded their numbers and mended the links. The numbers did not change, so "journal 095" in a comment still names one entry.
A measurement or a review that led to a small decision is filed by its larger part. The bugs stay in one folder, since their index already sorts them by subject.

A decision that a later one replaced says so under its title, and keeps its text. Measurements and bugs carry no such mark, since they only claim to describe their own day.

The studies that prepared release 0.5.0 had been quoted by the entries that built on them, but the designs that lost were recorded nowhere. They are now entries 5021 to 5029.
The study of PyTorch was not added, because [4300](4300-the-sealed-stand-in.md), [4381](4381-an-ordinary-end-loses-no-push.md) and [4822](4822-merging-the-ranks.md) already hold its findings.
