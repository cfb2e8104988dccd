# Bugs

Each file tells how one bug was found, what caused it, and what was done. A title says how the bug stood on that day.
[The limits](../../docs/limits.md) say what holds now, and [the journal](../README.md) has the design decisions.

## `recover`

- [0120: `recover` started a shard empty after it had promised to lose nothing](0120-an-order-names-its-source.md)
- [0121: `recover` preferred any replica, however old, to the newest checkpoint](0121-an-old-replica-beat-a-new-checkpoint.md)
- [0122: `recover` of a catalog that was rolled back ignored the newest map](0122-the-newest-map-was-ignored.md)
- [0123: `recover` dropped all rows behind one bad byte, though sound checkpoints existed](0123-a-damaged-checkpoint-passed-for-whole.md)
- [0124: Of two histories, `recover` kept the one that the map named](0124-the-empty-history-was-kept.md)
- [0125: `recover` of the catalog took a map that was never committed](0125-a-map-that-was-never-committed.md)
- [0126: Two runs of `recover` at once blocked each other](0126-two-runs-blocked-each-other.md)
- [0127: `recover` waited out its timeout if the chosen node rebooted](0127-recover-waited-for-a-rebooted-node.md)
- [0128: `recover --force all` exited with 0 though it had left shards alone](0128-recover-succeeded-with-shards-left-alone.md)
- [0140: After `recover`, a minority acknowledged](0140-a-minority-acknowledged.md)
- [0141: A replica that was invited before `recover` had pushes applied twice](0141-invited-before-recover.md)
- [0142: `recover` had the other replicas deleted before it had a second](0142-deleted-on-one-disks-word.md)
- [0280: A forced `recover` that nobody had heard of undid all later pushes](0280-a-forced-history-that-nobody-heard-of.md)
- [0281: A table that `recover` brought back lost its rows at a restart](0281-a-table-that-came-back-lost-its-rows.md)
- [0282: `recover` dropped tables that only shards still knew](0282-tables-that-only-shards-knew.md)
- [0283: Open: `recover` from a deposed leader can apply a push that was refused](0283-a-refused-push-is-applied.md)
- [0284: Two forced runs of `recover` at once halted a sound shard](0284-two-forced-runs-halted-a-shard.md)
- [0295: `recover` dropped a table that only another node's checkpoint knew](0295-a-table-in-another-nodes-checkpoint.md)
- [0300: `recover` lost pushes to a read error that had passed](0300-a-read-error-that-had-passed.md)
- [0301: Two forced runs of `recover` halted a sound shard](0301-two-forced-runs-halted-a-shard.md)
- [0310: Of five replicas, the first copy after `recover` replaced a better checkpoint](0310-the-first-copy-of-five.md)
- [0311: Two of three voters of five answered nothing at all](0311-two-of-three-voters-answered-nothing.md)
- [0312: `status` hid that a replica had no room to retire](0312-no-room-to-retire.md)
- [0330: Unreadable replicas came back in a history that the map had replaced](0330-an-unreadable-replica-missed-the-map.md)
- [0331: Unreadable replicas could come back beside a `recover` that nobody has heard of](0331-unreadable-beside-an-unknown-recover.md)
- [0351: `recover` dropped the table of a checkpoint that was read at the second attempt](0351-the-tables-of-a-checkpoint-that-was-read-late.md)
- [0371: The rank of a replica without members overflowed](0371-the-rank-of-a-replica-without-members.md)
- [0372: A regrowing shard of five shows pushes that two disks hold](0372-a-regrowing-shard-shows-too-much.md)
- [0375: A `recover` that was refused, since the shard "still serves", had stopped it](0375-a-refused-recover-had-stopped-the-shard.md)
- [0380: Three voters of five showed what two of them held](0380-three-of-five-show-what-three-hold.md)
- [0382: After `recover`, an unread log went before a majority held the shard](0382-an-unread-log-outlives-a-minority.md)
- [0383: A `recover` that was refused dropped a table that only unseen nodes knew](0383-a-refused-recover-dropped-a-table.md)
- [0385: An objection after a majority had retired gave the wrong advice](0385-a-late-objection.md)
- [0565: A client opened a table that only two of five replicas held](0565-a-table-that-two-of-five-hold.md)
- [0566: A shard was started anew over the rows that its node could not read](0566-a-shard-began-over-its-unread-rows.md)
- [0926: Unreadable replicas served the old history though the new one had invited their nodes](0926-an-invitation-retired-no-unreadable-replica.md)
- [0950: Beside a node that was up and not heard, `status` did not name `recover`](0950-a-node-that-is-up-and-not-heard.md)
- [0966: A replica that retired passed on entries that were never committed](0966-a-retiring-replica-fed-a-copy.md)
- [0974: `recover` and an empty node waited for each other](0974-recover-waited-for-an-empty-node.md)
- [1070: `recover` left a restored table staged, so that it was dropped](1070-a-restored-table-was-staged-again.md)
- [1130: `recover` of the catalog took a learning rate back](1130-recover-took-a-rate-back.md)
- [1131: What was left of a replaced table kept its name](1131-a-remnant-kept-the-name.md)
- [1132: `recover` began beside a majority that only the operator reached](1132-a-majority-that-only-the-operator-reached.md)
- [1133: `recover` was refused for ever, for nodes that its plan did not know to give up](1133-recover-was-refused-for-ever.md)
- [1134: Open: `recover` can keep the earlier of two learning rates](1134-open-the-earlier-of-two-rates.md)
- [1221: Open: a forced `recover` of a shard that still serves can lose its last pushes](1221-open-a-forced-recover-of-a-serving-shard.md)
- [1462: A table that `recover` had brought back passed for dropped](1462-a-recovered-table-passed-for-dropped.md)
- [1552: An election could hide a forgotten writer from `recover --from`](1552-an-election-hid-a-forgotten-writer.md)
- [3221: `recover` refused a plan that had not changed](3221-recover-refused-an-unchanged-plan.md)
- [3300: A new shard's first checkpoint skipped batches](3300-a-new-shards-first-checkpoint-skipped-batches.md)
- [3301: `recover` preferred a later term to committed pushes](3301-recover-preferred-a-later-term-to-committed-pushes.md)
- [3302: A reused name skipped batches after `recover --from`](3302-a-reused-name-skipped-batches.md)
- [3303: `recover --from` took an altered table in silence](3303-recover-took-an-altered-table-in-silence.md)
- [3304: A split hid a `recover` from clients](3304-a-split-hid-a-recover-from-clients.md)
- [3305: A shard forgot its leaders too soon](3305-a-shard-forgot-its-leaders-too-soon.md)
- [3336: `recover` undid an `alter`, and sound shards deleted their rows](3336-recover-undid-an-alter.md)
- [3337: `recover` gave a table back to its former team](3337-recover-gave-a-table-to-its-former-team.md)
- [3338: `recover` brought dropped tables back from one old replica](3338-tables-of-one-old-replica.md)
- [3339: Removed nodes on old disks passed over a silent catalog](3339-removed-nodes-passed-over-the-catalog.md)
- [3555: `recover` revived a bound that a rollback had undone, and evicted later rows](3555-recover-revived-a-bound.md)
- [3556: `recover --name` gave the chosen name to another table](3556-recover-gave-a-chosen-name-away.md)
- [3680: `recover` undid a `forget_writer`](3680-recover-undid-a-forget-writer.md)
- [3681: `recover` of the catalog forgot drains and drops](3681-recover-forgot-drains-and-drops.md)
- [3707: `recover --from` evicted rows after a split](3707-a-refill-evicted-rows-after-a-split.md)
- [3708: After `recover --from`, a reused name skipped batches of a restored table](3708-a-reused-name-skipped-batches-of-a-restored-table.md)
- [3861: A worker spoiled a return to volume snapshots](3861-a-worker-spoiled-a-return-to-volume-snapshots.md)
- [3862: A reader went back to the table that a restore had replaced](3862-a-reader-went-back-to-a-replaced-table.md)
- [3863: `recover` undid a `forget_writer` that only a rival map had](3863-a-rival-map-lost-its-forgotten-writers.md)
- [3920: `recover` served a restored or cloned table as initial values](3920-recover-serves-a-restored-table-as-initial-values.md)
- [3921: `recover --from` missed a writer's name that was reused before `upgrade finalize`](3921-a-name-that-was-reused-before-the-upgrade.md)
- [3922: After a restore and a swap, `recover --from` loaded each table with the other's rows](3922-restored-and-swapped-tables-get-each-others-rows.md)
- [3923: `recover` gives a writer's name back to a fenced process](3923-recover-gives-a-name-back-to-a-fenced-process.md)
- [3980: A forgotten writer came back on a shard that went back with the catalog](3980-a-forgotten-writer-went-back-with-the-catalog.md)
- [3985: A clone made `recover --from` take sound shards back to the snapshot](3985-a-clone-makes-recover-take-sound-shards-back.md)
- [3986: A failed `recover --from` hid the last whole replica](3986-a-failed-load-hides-the-last-replica.md)
- [4020: `recover --from` refused a replica that died during a restore](4020-a-half-restored-replica-kept-the-snapshot-out.md)
- [4021: After 16,384 forgotten names, `recover` blocked all writers](4021-a-full-list-of-tombstones-blocked-all-writers.md)
- [4090: `recover --from` evicted the hottest rows, and passed a lowered `max_rows`](4090-recover-ignored-a-newer-max-rows.md)
- [4091: `recover --from` took an altered admission or wire in silence](4091-recover-took-an-altered-admission-or-wire.md)
- [4093: `recover --from` denied that the snapshot had a table which was restored from it](4093-recover-denied-a-restored-table.md)
- [5603: `purge` deleted the replicas of a shard that the map had lost (L125)](5603-purge-deleted-a-lost-split.md)
- [5604: `purge` deleted the files of a shard that broke during its question (L126)](5604-purge-did-not-look-again.md)
- [5610: `recover` loaded an older snapshot over the rows of a node that the catalog had forgotten](5610-recover-missed-a-forgotten-node.md)
- [5700: The last copy of a lost child's rows was erased with a replica of its parent](5700-rows-from-before-a-split-were-erased.md)
- [5701: An old log of an abandoned child raised a needless alarm](5701-an-abandoned-childs-log-outlived-its-checkpoint.md)
- [5702: After `recover`, a lifetime that a lost `alter` had replaced deleted live rows (K2)](5702-a-forgotten-alter-deleted-rows.md)
- [5703: In memory mode, a dismissed replica took an older, unread checkpoint with it (K7)](5703-an-unread-checkpoint-went-unasked.md)
- [5704: A shard with 4,096 parked tables dropped the next one with its rows (K5)](5704-the-bound-of-parked-tables-dropped-rows.md)
- [5611: `recover` went by whichever address answered first, and restarted a serving shard from a stale node](5611-recover-went-by-the-first-answer.md)
- [5614: `recover` said that the catalog had halted again, when it had just begun](5614-recover-missed-its-own-catalog.md)
- [5617: A node that copied a shard gave up a restore needlessly](5617-a-copys-rows-ended-a-restore.md)
- [5618: A default wait went on for a push that never arrived](5618-a-wait-outlasted-a-link-that-resets.md)
- [5620: `recover` hides a child's files from before the split](5620-open-recover-hides-files-from-before-a-split.md)

## Old disks and former members

- [0160: A catalog that was rolled back deleted rows in a sound shard](0160-a-shard-knows-its-map.md)
- [0425: A mark that was copied with its disk vouched for that disk](0425-a-copied-mark.md)
- [0426: Former members that had left the list served old rows for good](0426-former-members-that-left-the-list.md)
- [0427: Former members that took no push halted a sound cluster](0427-a-branch-without-pushes.md)
- [0428: Open: former members that nobody can reach](0428-former-members-out-of-reach.md)
- [0435: Former members deleted the pushes that they had acknowledged](0435-a-former-branch-deleted-its-pushes.md)
- [0436: The present map could give way to that of former members](0436-the-present-map-gave-way.md)
- [0580: One stale mark and a removed voter made a majority](0580-a-stale-mark-and-a-removed-voter.md)
- [0720: A replica without room erased the pushes that the others had lost](0720-a-full-replica-erased-what-the-others-had-lost.md)
- [0721: Former members deleted a push that none knew to be committed](0721-a-push-that-no-former-member-knows-of.md)
- [0722: Former members deleted a replica that they could not read](0722-an-unreadable-former-replica.md)
- [0723: Busy former members deleted a replica of the present catalog](0723-a-catalog-replica-on-both-sides.md)
- [0740: Former members were dismissed for a push that was too old to check](0740-a-forgotten-push-counted-as-held.md)
- [0741: A replica without room took an echo for an answer](0741-an-echo-was-taken-for-an-answer.md)
- [0886: `status` asked for memory while an old replica barred a repair](0886-status-hid-a-replica-that-barred-a-repair.md)
- [0887: Open: pushes that nobody can check](0887-pushes-that-nobody-can-check.md)
- [0888: Open: former members with a longer log can halt a sound shard](0888-former-members-with-a-longer-log.md)
- [0940: A copy took the place of a former member's checkpoint](0940-a-copy-replaced-a-former-members-checkpoint.md)
- [0941: Pushes in a former member's checkpoint halted nothing](0941-a-checkpoints-pushes-halted-nothing.md)
- [0942: A map of former members with a higher version halted the catalog](0942-a-longer-map-halted-the-catalog.md)
- [0943: The record of a removed replica stayed for good](0943-the-record-of-a-removed-replica-stayed.md)
- [0998: In memory mode a record without any push stayed for good](0998-a-record-without-pushes-stayed.md)
- [1010: Pushes in a former member's damaged log halted nothing](1010-pushes-in-a-damaged-log-halted-nothing.md)
- [1011: A late piece named an entry as committed that never was](1011-a-late-piece-named-an-uncommitted-entry.md)
- [1013: Former members with a higher index were not dismissed](1013-former-members-with-a-higher-index-stayed.md)
- [3130: An old checkpoint passed for current](3130-an-old-checkpoint-passed-for-current.md)
- [3131: A truncated log committed discarded pushes](3131-a-truncated-log-committed-discarded-pushes.md)
- [3132: Another cluster's checkpoint was believed](3132-another-clusters-checkpoint-was-believed.md)
- [3133: A removed peer's checkpoint barred a rebuild](3133-a-removed-peers-checkpoint-barred-a-rebuild.md)
- [3134: A replay after `recover` from a checkpoint was wrong](3134-a-replay-after-recover-from-a-checkpoint-was-wrong.md)
- [3135: A writer skipped batches after a restore](3135-a-writer-skipped-batches-after-a-restore.md)
- [3600: A replica that restarted before its check had to recover twice](3600-an-unchecked-replica-recovered-twice.md)
- [3601: A deleted mark went unnoticed](3601-a-deleted-mark.md)
- [3602: A worker halted a cluster that had gone back on purpose](3602-a-worker-halted-a-cluster-that-had-gone-back.md)
- [3603: A forced `recover` left a sound shard on one node](3603-a-forced-shard-depended-on-one-node.md)
- [3604: A split passed an unnoticed rollback on](3604-a-split-passed-a-rollback-on.md)
- [3605: Former members with a longer log halted an idle shard](3605-former-members-halted-an-idle-shard.md)
- [3608: The second try of `recover --force` gave up pushes](3608-a-second-try-gave-up-pushes.md)
- [4010: Replicas from before a `recover` gave way to a map](4010-replicas-gave-way-to-a-map.md)
- [5011: Open: after a rollback past a `recover`, the next one fails every time](5011-recover-fails-again-and-again.md)
- [4011: The checkpoints of replaced histories misled `recover` (open in part)](4011-kept-checkpoints-misled-recover.md)
- [5605: Going back to 0.4.0 destroyed the files that a node had set aside (L127)](5605-a-rollback-destroyed-files-set-aside.md)
- [5503: Only pulls and pushes carried a client's claims](5503-only-pulls-and-pushes-carried-claims.md)
- [5504: A claim did not reach a rolled-back shard that had moved](5504-a-claim-did-not-reach-a-shard-that-had-moved.md)

## Damaged, full and unreadable disks

- [0129: A checkpoint did not name its cluster](0129-a-checkpoint-of-another-cluster.md)
- [0152: One failed read erased a replica's log](0152-a-failed-read-erased-a-log.md)
- [0153: A move in memory mode deleted the only checkpoints](0153-a-move-in-memory-mode.md)
- [0154: `embedps up` erased the marks](0154-up-erased-the-marks.md)
- [0155: `embedps up` ran `init` over a damaged node](0155-up-over-a-damaged-node.md)
- [0156: A damaged entry cost a replica its sound rows](0156-a-damaged-entry-cost-the-rows.md)
- [0157: A checkpoint was deleted for a history that did not know of it](0157-a-checkpoint-of-a-rival-history.md)
- [0292: The kept log of an unreadable replica filled the disk for good](0292-a-kept-log-filled-the-disk-for-good.md)
- [0293: An invitation erased a log that might have been sound](0293-an-invitation-erased-an-unread-log.md)
- [0294: In memory mode, no replica was rebuilt without room for a checkpoint](0294-no-rebuild-without-room-for-a-checkpoint.md)
- [0340: Going back to 0.2.0 cost every node its log](0340-going-back-cost-the-log.md)
- [0350: A copy that had lost its source hid a replica that could be read again](0350-a-stranded-copy-hid-a-sound-replica.md)
- [0353: Two bugs of a log that cannot be read stay open](0353-two-open-bugs-of-an-unread-log.md)
- [0365: A node stayed without a cluster though it could read the catalog's checkpoint again](0365-a-map-that-was-read-late.md)
- [0381: The log of an unreadable replica filled the disk](0381-an-unreadable-log-is-parked.md)
- [0384: A node that could not read its checkpoints joined another cluster](0384-unreadable-checkpoints-joined-another-cluster.md)
- [0433: A node that could not free its log said now and then that its disk was well](0433-a-full-log-that-flickered.md)
- [0525: A node without room for checkpoints reported no trouble while it copied](0525-no-trouble-while-copying.md)
- [0567: A restart skipped a `Clear` among parked entries](0567-a-parked-clear-was-skipped.md)
- [0621: With one node down, the others filled their disks with log for it](0621-log-for-an-absent-node.md)
- [0622: A small disk filled for good with the default log](0622-a-small-disk-filled-for-good.md)
- [0623: A node exited if it had more replicas than descriptors](0623-more-replicas-than-descriptors.md)
- [0624: The log passed `--log-limit` if the map was larger than one of its files](0624-a-large-map-and-a-small-log.md)
- [0817: Tables that took turns put checkpoints off for good in memory mode](0817-checkpoints-put-off-for-good.md)
- [0897: Open at first: tables that take turns faster than the disk, in memory mode](0897-tables-faster-than-the-disk.md)
- [0968: In memory mode, new tables that took turns faster than the disk put checkpoints off](0968-an-overdue-checkpoint-leaves-new-tables-out.md)
- [1055: In memory mode, tables that were made ahead of their turns put checkpoints off](1055-tables-that-were-empty-at-the-beginning.md)
- [1056: Open: in memory mode, tables that have a few rows before their turns](1056-open-tables-with-rows-before-their-turns.md)
- [1120: Open: logs that are full by turns send replicas from one copy into the next](1120-open-logs-that-are-full-by-turns.md)
- [1140: One parcel of a copy took the log far past its limit](1140-one-parcel-overran-the-log.md)
- [1222: Open: with a tiny log, replicas lag by turns](1222-open-replicas-lag-by-turns.md)
- [2521: In memory mode, repairs onto full disks lost the last checkpoint](2521-the-last-checkpoint-was-deleted.md)
- [3004: In memory mode, nodes took more rows than a stop could write](3004-memory-mode-outgrew-its-disks.md)
- [3005: Killing `embedps up --data` lost the rows in memory mode](3005-killing-up-lost-the-rows.md)
- [3006: In memory mode, `status` did not show a hung disk](3006-a-hung-disk-did-not-show-in-memory-mode.md)
- [3007: In memory mode, drops could put checkpoints off without end](3007-an-overdue-checkpoint-has-only-older-rows.md)
- [3543: Moves ignored the disks](3543-moves-ignored-the-disks.md)
- [3544: One push outgrew the disks](3544-one-push-outgrew-the-disks.md)
- [5508: An abandoned child's log stays after a full disk and a crash](5508-an-abandoned-childs-log-stayed.md)

## Elections, reboots and cut links

- [0171: A leader with a hung disk stayed while a follower recovered](0171-a-hung-leader-and-a-recovering-follower.md)
- [0172: A new leader whose entries did not get through stayed](0172-a-leader-that-never-takes-office.md)
- [0173: A follower that could confirm nothing kept a leader of five in office](0173-a-majority-that-cannot-write.md)
- [0174: A leader that could not get the map stayed](0174-a-leader-without-the-map.md)
- [0175: No leader was elected while a survivor's syncs took half a second](0175-elections-and-slow-disks.md)
- [0251: Shards that waited their turn for the reserve were kept electing](0251-waiting-for-the-reserve.md)
- [0252: One client could make `status` say that a shard refuses pushes](0252-a-client-made-status-unhealthy.md)
- [0253: A follower that caught up passed its log's limit](0253-a-follower-passed-its-log-limit.md)
- [0254: A slow leader stayed while one follower was cut off from it](0254-a-slow-leader-and-a-follower-that-it-cannot-reach.md)
- [0255: The catalog was handed again and again to a node that could not win](0255-handing-the-catalog-to-a-slow-disk.md)
- [0273: A shard that had never been away needed the catalog to take its tables](0273-a-claim-that-was-renewed-too-late.md)
- [0302: A rebooted replica waited for a voter whose disk hung](0302-a-hung-witness.md)
- [0432: Two leaders were voted out in turn, for a follower that could not be elected](0432-leaders-took-turns-for-a-laggard.md)
- [0434: A recovering replica never got its tail](0434-a-tail-that-was-evicted-between-tries.md)
- [0437: Two choked nodes took turns, since the quick one got its entries last](0437-the-quick-follower-was-served-last.md)
- [0480: One node was dead, a second rebooted, and their shards refused](0480-a-dead-voter-and-a-reboot.md)
- [0481: Open: a reboot before the dead node is given up](0481-a-reboot-before-the-dead-node-is-given-up.md)
- [0482: One node was stuck, a second rebooted, and their shards refused](0482-a-stuck-voter-and-a-reboot.md)
- [0581: A leader that could not hear a sound voter removed it](0581-a-deaf-leader-removed-a-sound-voter.md)
- [0582: A recovering replica was behind all that its witness could read](0582-behind-every-witness.md)
- [0801: `status` missed a link that loses only large packets](0801-status-missed-lost-large-packets.md)
- [0802: Mended for few shards: one node could send nothing large, another rebooted, and their shards refused](0802-a-tail-in-fragments.md)
- [0803: A disk hung while its node loaded, another node rebooted, and their shards refused](0803-a-tail-from-a-node-that-loads.md)
- [0906: With many shards, not even statuses got through a wrong MTU](0906-small-packets-for-small-notes.md)
- [0909: A leader kept handing over to a node that got entries but no votes](0909-a-handover-that-keeps-failing.md)
- [0951: The catalog was handed to a very slow node again and again](0951-the-catalog-was-handed-to-a-slow-node.md)
- [0953: A leader with a very slow disk kept its shard](0953-a-slow-leader-kept-its-shard.md)
- [0999: Open: one of two voters loses its disk](0999-open-one-of-two-voters-loses-its-disk.md)
- [1025: A pause passed for a lasting leader](1025-a-pause-passed-for-a-lasting-leader.md)
- [1026: A follower that never heard the question held up every push](1026-a-deaf-follower-held-up-every-push.md)
- [1027: Open: a relay that loses answers passes for a way to the leader](1027-open-a-relay-that-loses-answers.md)
- [1028: Open: old peaks excuse a slowed leader](1028-open-old-peaks-excuse-a-slowed-leader.md)
- [1141: A learner that could not reach one of two voters was never promoted](1141-a-learner-waited-for-a-proof-for-ever.md)
- [1142: Open: of four voters one loses its disk, and another reboots](1142-open-one-of-four-lost-and-one-rebooted.md)
- [1143: A promotion that could not be committed kept a rebooted voter out](1143-a-promotion-that-could-not-be-committed.md)
- [1144: Open: two voters that cannot reach each other do not get over a reboot](1144-open-a-reboot-beside-a-cut-link.md)
- [1195: Open: two choked nodes pass a shard between them](1195-open-two-choked-nodes-pass-a-shard-between-them.md)
- [1223: Open: a sound node is given up across one cut lane](1223-open-a-sound-node-is-given-up-across-a-cut.md)
- [1224: Open: five failing seeds that were not studied](1224-open-five-seeds-that-were-not-studied.md)
- [3660: One cut link to the catalog's leader](3660-one-cut-link-to-the-catalogs-leader.md)

## Forming, draining and repairing a cluster

- [0429: A second `init` made a second cluster](0429-a-second-init.md)
- [0430: A seed that restarted during `init` helped to found a second cluster](0430-a-seed-that-restarts-during-init.md)
- [0431: A drained node was called back by its old cluster](0431-a-drained-node-called-back.md)
- [0483: Shards that waited for `recover` held up the repair of others](0483-leaderless-shards-held-up-repairs.md)
- [0484: A dead node was never given up while the catalog's leader kept changing](0484-silence-was-counted-anew.md)
- [0485: Two drains at once left too few nodes](0485-two-drains-at-once.md)
- [0486: `status` called an idle cluster healthy that could spare no node](0486-healthy-while-idle.md)
- [0487: `status` called a healthy cluster down from 600 ms away](0487-status-from-far-away.md)
- [0488: A node that kept dying while it loaded was never replaced](0488-a-node-that-dies-while-it-loads.md)
- [0628: Two drains that arrived in one turn were both accepted](0628-two-drains-in-one-turn.md)
- [0734: A drain ended before the map knew, and the node was called back](0734-a-drain-ended-before-the-map-knew.md)
- [0851: A drain gave up waiting for the maps](0851-a-drain-gave-up-waiting.md)
- [0916: An old map called a drained node back](0916-an-old-map-called-a-drained-node-back.md)
- [0917: Two drains that never ended](0917-drains-that-never-ended.md)
- [0975: `init` slipped between two calls of a large cluster](0975-init-slipped-between-two-calls.md)
- [1842: A repair filled the last three nodes](1842-a-repair-filled-the-last-three-nodes.md)
- [3000: A move gave one zone a majority](3000-a-move-gave-one-zone-a-majority.md)
- [3001: A new node crowded its zone](3001-a-new-node-crowded-its-zone.md)
- [3002: Drained nodes returned as active ones](3002-drained-nodes-returned-active.md)
- [3003: A node that died while it was drained was never given up](3003-a-draining-node-was-never-given-up.md)
- [3191: Nodes of 0.3.0 and 0.4.0 could not talk](3191-nodes-of-two-releases-could-not-talk.md)
- [3192: Workers of 0.3.0 could not snapshot or read changes](3192-old-workers-could-not-scan.md)
- [3193: There was no way back before `finalize`](3193-no-way-back-before-finalize.md)
- [4952: A member that had missed the upgrade failed restores and clones](4952-an-old-member-failed-restores.md)
- [3194: 0.3.0 took the checkpoints of level 1 for lost](3194-old-program-took-checkpoints-for-lost.md)
- [3540: Two releases ranked rows differently](3540-two-releases-ranked-rows-differently.md)
- [3541: Two forged frames](3541-forged-frames-at-level-1.md)
- [3542: A split gave one zone a majority](3542-a-split-crowded-a-zone.md)
- [3546: An added node came back undrained](3546-an-added-node-came-back-undrained.md)
- [3620: A reboot beside a lost zone needed `recover`](3620-a-reboot-beside-a-lost-zone.md)
- [3621: The late node of a returning zone was given up at once](3621-a-late-node-of-a-returning-zone.md)
- [3622: Beside a slow disk, a rebuild deposed the leader again and again](3622-a-rebuild-beside-a-slow-disk.md)
- [3623: A sound node that refilled many shards was called stalled](3623-a-refilled-node-was-called-stalled.md)
- [3624: `EmbedpsReplicasMissing` was silent in a stuck rebuild](3624-a-silent-alert-in-a-stuck-rebuild.md)
- [3625: `status` did not say that a copy lacked memory](3625-a-copy-without-memory-beside-a-restore.md)
- [3626: While the hot shard kept changing, new nodes got no replicas](3626-a-hot-shard-that-keeps-changing.md)
- [3627: Open: taking a silent voter's vote after a few seconds makes things worse](3627-taking-a-vote-after-seconds.md)
- [3628: Taking a silent zone's votes could give another zone a majority](3628-taking-a-zones-votes-crowded-another.md)
- [3629: A copy that waited for its turn forgot its setbacks](3629-a-queued-copy-forgot-its-setbacks.md)
- [3865: A drain crowded a zone while its own zone rebooted](3865-a-drain-crowded-a-zone-during-a-reboot.md)
- [3940: A split that waited for a node held up every `alter` of a lifetime](3940-a-waiting-split-held-up-alters.md)
- [3941: A split never ends beside a very slow disk (open)](3941-a-split-never-ends-beside-a-very-slow-disk.md)
- [5606: `status` reported an outage of shards that it could not reach (W126)](5606-status-took-unreached-for-broken.md)
- [5612: A shard that ended its move while the catalog was down was lost to its workers](5612-a-shard-moved-out-of-sight.md)

## Overload and narrow links

- [0495: Nodes kept a connection that carried nothing](0495-stuck-connections-between-nodes.md)
- [0496: Large pushes that outlasted their grants turned each other away](0496-grants-that-lapsed-on-the-way.md)
- [0497: With train tokens, a full link never drained](0497-a-deadline-for-requests-with-tokens.md)
- [0498: The client hung up on a push that drained slowly through a proxy](0498-a-push-that-drained-slowly.md)
- [0499: A push found no new leader if its connections to the followers carried nothing](0499-stuck-connections-to-followers.md)
- [0500: After a rollback, a push hung if the leader that the client knew was gone](0500-a-dead-leader-of-a-higher-term.md)
- [0501: A leader that workers reached neither directly nor through its followers stayed](0501-a-leader-that-no-push-reached.md)
- [0502: One burst left a node with 3,000 workers behind](0502-a-burst-of-three-thousand-workers.md)
- [0627: A follower with less room than its leader never caught up under load](0627-a-follower-with-less-room.md)
- [0676: The kernel hung up on a push that kept a proxy full](0676-a-proxy-that-stayed-full.md)
- [0677: A leader waited for a slow follower that had room enough](0677-waiting-for-a-follower-with-room-enough.md)
- [0678: A copy over a narrow link drowned in its own repeats](0678-a-copy-that-drowned-in-its-repeats.md)
- [0679: One burst of parts over 4 KiB can leave a small node behind for good](0679-open-a-burst-of-larger-parts.md)
- [0730: A node that is both smaller and somewhat slow can hold workers under a fifth of their pace](0730-a-smaller-and-slower-node.md)
- [0732: A follower can stay behind while the load fills its leader's room for entries](0732-an-equal-follower-stays-behind.md)
- [0785: A follower stayed behind because its window was sized by the wrong entries](0785-a-window-sized-by-the-wrong-entries.md)
- [0786: A leader waited for a small follower that was slow as well](0786-waiting-for-a-follower-that-is-slow-too.md)
- [0787: One burst of parts over 4 KiB left a small node behind](0787-a-burst-of-larger-parts.md)
- [0841: Slow syncs repeat the push that got no answer for 60 s](0841-the-push-that-waited-a-minute.md)
- [0861: A burst of parts that needed no offers waited in the node's memory](0861-a-burst-waited-in-the-nodes-memory.md)
- [0862: Open at first: a node that is both smaller and further away can stay behind under heavy load](0862-open-a-smaller-node-further-away.md)
- [0952: Open at first: a cut-off worker's backlog crawls when room is short](0952-open-large-offers-through-a-relay.md)
- [1040: An offer shrank while it waited, so its worker got one push a turn](1040-an-offer-shrank-while-it-waited.md)
- [1041: A small follower's distance passed for slowness](1041-distance-passed-for-slowness.md)
- [1042: Open: under overload a push waits behind its worker's backlog](1042-open-a-push-waits-behind-its-workers-backlog.md)
- [1890: Pulls that cost more than their size said starved training](1890-pulls-that-cost-more-than-their-size.md)
- [2191: A slow voter beat the quick one](2191-a-slow-voter-beat-the-quick-one.md)
- [2194: Four stories on an edge](2194-four-stories-on-an-edge.md)
- [3031: Retries of declined pulls kept a cluster down](3031-declined-pulls-kept-a-cluster-down.md)
- [3034: A full line starved some workers](3034-a-full-line-starved-workers.md)
- [3640: Nodes with eight threads saved nothing over long round trips](3640-large-nodes-did-not-reach-far.md)
- [3641: Overload raised no alert](3641-overload-raised-no-alert.md)
- [3642: A relay lost its answers](3642-a-relay-lost-its-answers.md)
- [3643: Pushes waited for many rounds at an overloaded shard](3643-pushes-waited-for-many-rounds.md)
- [3644: Old delays excused a slow leader for good](3644-old-delays-excused-a-slow-leader.md)

## Memory

- [0161: Table definitions killed every node, and again at every start](0161-tables-that-do-not-fit.md)
- [0162: A cluster got more tables than a restore accepts](0162-more-tables-than-a-restore-takes.md)
- [0272: One new table stopped all pushes to a node that was over half full](0272-counts-beside-the-rows.md)
- [0440: New rows were counted a tick after they had been made](0440-new-rows-were-counted-too-late.md)
- [0441: A node that returned empty to a full cluster was never filled](0441-an-empty-node-was-never-filled.md)
- [0442: A voter that was away returned past its memory limit](0442-a-voter-returned-past-its-limit.md)
- [0443: A leader took parts that were too large for its follower](0443-a-part-too-large-for-a-follower.md)
- [0444: Large entries on many shards took a node past its limit](0444-large-entries-on-many-shards.md)
- [0445: Loads took a node of 64 MiB past its limit](0445-loads-on-the-smallest-node.md)
- [0446: A checkpoint held three times the rows that its node might](0446-a-checkpoint-of-tables-in-turn.md)
- [0447: Maps piled up before a full disk](0447-maps-piled-up-before-a-full-disk.md)
- [0448: A small node counted huge pages that it did not have](0448-huge-pages-that-were-not-there.md)
- [0449: A nearly full cluster did not repair itself on a node of the same size](0449-a-nearly-full-cluster-stayed-unrepaired.md)
- [0635: A node that could not load its rows stopped all pushes, even once they were dropped](0635-a-node-that-could-not-load.md)
- [0636: A retiring replica waited for room that it had](0636-a-retiring-replica-was-never-measured.md)
- [0637: `status` advised waiting for a load that could not end](0637-status-advised-to-wait-for-a-load.md)
- [0816: New rows were promised memory that the process had already taken](0816-rows-were-promised-what-buffers-had-taken.md)
- [0818: What was tried against the memory limit and the disk](0818-attacks-on-memory-and-disk.md)
- [0840: `memory-pressure` broke P12 on a machine that was short of CPU](0840-memory-pressure-on-a-starved-machine.md)
- [0896: Large buffers that nobody summed took a small node past its limit](0896-large-buffers-that-nobody-summed.md)
- [0907: A start read every shard's last entries at once, without a bound](0907-a-bound-on-what-a-start-reads.md)
- [0967: Large messages that arrived slowly added up past the memory limit](0967-slow-messages-added-up.md)
- [1043: Large deletions take a full node of 64 MiB past its limit](1043-large-deletions-on-a-full-small-node.md)
- [1044: A copy without room needs no flag of its own](1044-a-copy-without-room-is-reported.md)
- [1170: Large deletions took a full node past its limit in four ways](1170-large-deletions-on-a-full-node.md)
- [1171: Waits at the gate outlasted their connections, and large deletions stood still](1171-waits-that-outlasted-their-connections.md)
- [3390: Tables with `max_rows` took a third more than they reserved](3390-bounded-tables-took-more-than-they-reserved.md)
- [3391: A node took reserved rows that it could not hold](3391-reserved-rows-asked-for-no-room.md)
- [3392: One push doubled an index](3392-a-push-doubled-the-index.md)
- [3393: The catalog reserved memory twice, or refused what was free](3393-memory-was-reserved-twice.md)
- [3394: A log led through more rows than its node could hold](3394-a-log-led-through-more-rows-than-fit.md)
- [3395: Imports and restores took the room that training needs](3395-loads-took-the-room-of-training.md)
- [3396: A snapshot repeated all writers for each shard](3396-a-snapshot-repeated-all-writers.md)
- [3397: Pushes that were still arriving had no bound](3397-arriving-pushes-had-no-bound.md)
- [3398: Empty tables filled a node with half-used huge pages](3398-empty-tables-filled-huge-pages.md)
- [3399: Writers had room for two tables each](3399-writers-had-room-for-two-tables.md)
- [3400: A backlog of statuses took a small node to its memory limit](3400-a-backlog-of-statuses-filled-a-small-node.md)
- [3401: Admission counts filled the disks](3401-admission-counts-filled-the-disks.md)
- [3740: A writer that found no room was told late](3740-a-writer-without-room-was-told-late.md)
- [3741: Nodes on one disk each counted all its room](3741-nodes-on-one-disk.md)
- [3742: A tiny disk refused an import right after a drop](3742-the-spare-checkpoint-was-not-counted.md)
- [3743: A small node's memory still creeps](3743-a-small-nodes-memory-still-creeps.md)
- [3744: Two fixes of room broke older tests](3744-two-fixes-of-room-broke-older-tests.md)

## Expiry

- [0150: A row expired while its push waited for full disks](0150-expiry-while-disks-are-full.md)
- [0151: A push that was refused as too large let its rows expire](0151-expiry-and-pushes-that-are-too-large.md)
- [0290: A new leader let rows expire whose pushes were waiting](0290-a-new-leader-and-pushes-that-wait.md)
- [0291: A push of more IDs than a node can hold kept most of its rows for only 12 s](0291-a-push-whose-ids-were-not-read.md)
- [0352: A leader forgot the pushes that it declined before it counted its first second](0352-pushes-declined-before-the-first-second.md)
- [0523: Made-up offers stopped expiry](0523-made-up-offers.md)
- [0693: Open: a train token can stop a shard's expiry](0693-open-offers-that-stop-expiry.md)
- [0771: Rows expired while a push waited that the leader had not noted](0771-pushes-declined-before-their-table.md)
- [0773: Open: no protocol tells an idle offer from a push that waits](0773-open-no-protocol-tells-offers-apart.md)
- [0870: A job of over 4,096 workers could stop expiry](0870-a-large-job-stopped-expiry.md)
- [2520: Another client's push ended a waiting client's hold on expiry](2520-another-push-ended-the-hold-on-expiry.md)
- [3032: Overload expired the rows of workers that were pushing to them](3032-overload-expired-rows.md)
- [3033: A team's refused push kept no rows, and anybody else's kept all](3033-a-teams-refused-push-kept-no-rows.md)
- [3035: Each second of a shard's age waited in line](3035-each-second-waited-in-line.md)
- [3036: A killed clone stopped the expiry of all tables](3036-a-killed-clone-stopped-all-expiry.md)
- [3433: Rows expired while their granted push was arriving](3433-rows-expired-while-their-push-arrived.md)
- [3434: A new leader waited for only one push of each worker](3434-a-new-leader-waited-for-one-push.md)
- [3435: A push whose session had ended kept no rows alive](3435-an-ended-session-kept-no-rows.md)
- [3662: Sweeps of many tables held up every step](3662-sweeps-of-many-tables-held-up-steps.md)
- [3801: A leader that was elected again forgot its grants](3801-a-leader-that-was-elected-again-forgot-its-grants.md)
- [5601: Rows expired while a push arrived under a standing grant (L123)](5601-rows-expired-under-a-standing-grant.md)
- [5602: A split deleted rows whose push was still arriving (L124)](5602-a-split-expired-arriving-rows.md)
- [5609: Rows expired while their push lay at a paused entry node](5609-rows-expired-beside-a-paused-entry-node.md)
- [5615: Rows expired while a slow push was sent for the second time](5615-a-resent-push-lost-its-hold.md)

## Hostile input, tokens and secrets

- [0186: A train token could push as another's writer](0186-pushing-as-anothers-writer.md)
- [0187: A file of zeros let anybody in](0187-a-file-of-zeros.md)
- [0188: One restart made all nodes take a bad certificate](0188-a-bad-certificate-by-the-back-door.md)
- [0515: Chosen IDs made a shard impossible to rebuild](0515-crowded-ids.md)
- [0516: Like hashes filled the index with empty segments](0516-empty-segments.md)
- [0517: Tiny sections swelled twentyfold](0517-tiny-sections.md)
- [0518: A log took a node past its memory when it started](0518-a-log-too-large-to-start.md)
- [0519: A read token stopped training](0519-a-reader-stopped-training.md)
- [0520: Idle connections kept the room of a burst](0520-idle-connections.md)
- [0521: A read token forged lines of the audit log](0521-forged-audit-lines.md)
- [0522: A TLS file that hung kept a withdrawn secret valid](0522-a-hanging-tls-file.md)
- [0690: The bound on like hashes was too high for small nodes and too low for large ones](0690-crowds-by-the-node.md)
- [0691: A read token stopped training from many connections](0691-readers-on-many-connections.md)
- [0692: `status` with a read token called a sound node down](0692-status-beside-other-readers.md)
- [0731: Open at first: slow pushes of workers with tokens keep the others' pulls waiting](0731-slow-pushes-keep-pulls-waiting.md)
- [0733: A malformed map had a leader propose its tables without end](0733-a-map-that-forgot-its-own-claim.md)
- [0770: Slow pushes of workers with tokens kept the others waiting](0770-slow-requests-give-way.md)
- [0772: A page with a crowd was counted as 1 MiB](0772-pages-with-crowds.md)
- [0868: A read token stopped training with pulls of real rows](0868-readers-ahead-at-the-rows.md)
- [0869: Open at first: a read token's huge pulls slow training](0869-open-huge-pulls-of-readers.md)
- [0959: Readers' large pulls shut out other readers' small ones](0959-large-readers-shut-out-small-ones.md)
- [1058: A read token's huge pulls slowed training](1058-huge-pulls-are-spaced-out.md)
- [3220: Another local user took over a handshake, or collected the owner's pushes](3220-a-relayed-handshake.md)
- [3420: An alteration made a crowd that no message could carry](3420-an-alteration-made-a-crowd.md)
- [3421: Restores at once passed the bound on tables](3421-restores-passed-the-bound-on-tables.md)
- [3422: A team's restore filled the cluster](3422-a-teams-restore-filled-the-cluster.md)
- [3423: A table that its quota refused held room](3423-a-refused-table-held-room.md)
- [3424: A quota counted less than the nodes reserve](3424-a-quota-counted-too-little.md)
- [3425: A team's writers took a node past its memory limit](3425-a-teams-writers-passed-the-memory-limit.md)
- [3426: One team used up what all share](3426-one-team-used-up-what-all-share.md)
- [3427: A fifth snapshot or clone of a table ended the first](3427-a-fifth-cut-ended-the-first.md)
- [3428: A team's offers stopped the expiry of all tables](3428-offers-stopped-all-expiry.md)
- [3429: A read token's small pulls slowed training tenfold](3429-small-pulls-slowed-training.md)
- [3430: A team could not restore its snapshot of many tables](3430-a-team-could-not-restore-many-tables.md)
- [3431: A team's restore stopped writers without a warning](3431-a-teams-restore-did-not-warn.md)
- [3432: A learning rate of -0.0 made replicas differ](3432-a-negative-zero-rate.md)
- [3701: A rotation to a narrower token stopped the job](3701-a-narrower-token-stopped-the-job.md)
- [3702: A byte order mark hid the first entry of a PEM file](3702-a-byte-order-mark-hid-a-certificate.md)
- [5608: The chart gave the nodes' private key to backups and followers (S103)](5608-the-chart-gave-clients-the-key.md)

## The client and writers

- [0180: A flush hid another thread's failed push](0180-a-flush-hid-another-threads-failure.md)
- [0181: Ctrl-C at the end of `close` swallowed its report](0181-ctrl-c-in-close.md)
- [0182: A `multiprocessing` worker lost its last pushes](0182-a-workers-last-pushes.md)
- [0183: A push that timed out in the background was dropped](0183-a-push-in-the-background-was-dropped.md)
- [0184: A push just after its `client.batch` block had no number](0184-a-push-just-after-its-block.md)
- [0185: Threads shared one batch number](0185-threads-shared-one-batch-number.md)
- [0215: A client that was closed during the interpreter's last steps raised `ImportError`](0215-closing-while-modules-are-torn-down.md)
- [0260: Tasks of one thread shared a batch number](0260-tasks-shared-one-batch-number.md)
- [0262: A worker of a daemon thread seemed to be ending](0262-a-worker-that-seemed-to-be-ending.md)
- [0322: A suspended generator renumbered the block that had started it](0322-a-generator-renumbered-a-block.md)
- [0323: Four cases that stay open](0323-four-cases-that-stay-open.md)
- [0341: A generator renumbered a block through a function](0341-a-block-entered-by-a-function.md)
- [0421: Without the catalog, a table did not open with a part of its definition](0421-a-part-of-a-definition-without-the-catalog.md)
- [0584: A session was ended before its first push, in place of another](0584-the-wrong-session-ended.md)
- [0616: A forked child with the number of an ancestor hung](0616-a-child-with-an-ancestors-number.md)
- [0617: Three calls outlasted their timeout](0617-three-calls-outlasted-their-timeout.md)
- [0618: `resume` waited for all shards before it told a fenced client so](0618-resume-did-not-say-fenced.md)
- [0626: A block in a suspended generator numbered pushes that had none](0626-a-block-that-was-left-behind.md)
- [1155: After a restore and a resume, `flush` reported a batch that had been pushed again](1155-a-resume-after-a-restore-left-a-failure.md)
- [2032: A gateway served a swapped table](2032-a-gateway-served-a-swapped-table.md)
- [3550: After a restore, a repeated batch passed the undone ones](3550-a-repeated-batch-passed-undone-ones.md)
- [3551: A follower wiped a copy that was trained a second time](3551-a-follower-wiped-a-copy-trained-twice.md)
- [3703: A forked child that closed its descriptors could not reconnect](3703-a-daemon-could-not-reconnect.md)
- [3704: Commands refused `1y` and a trailing comma](3704-commands-refused-valid-values.md)
- [3705: Each call after a pause waited 2 s in an outage](3705-calls-waited-for-wires-in-an-outage.md)
- [3710: A young client failed when a former node's address was reused](3710-a-young-client-failed-when-a-former-node-was-reused.md)
- [3841: A huge deletion that was in doubt was applied in part](3841-a-huge-deletion-was-applied-in-part.md)
- [3911: A worker could take the name of the unlisted writers](3911-a-worker-could-take-the-name-of-the-unlisted.md)
- [3960: Deletions were refused during an upgrade](3960-deletions-were-refused-during-an-upgrade.md)
- [5411: Ranks that forgot their writers' names together were blocked](5411-names-forgotten-together.md)
- [5500: A scan that had raised then passed for complete](5500-a-failed-scan-passed-for-complete.md)
- [5501: A pool's task hid a failed push](5501-a-pools-task-hid-a-failed-push.md)
- [5502: With warnings as errors, a push raised after it was sent](5502-a-push-raised-after-it-was-sent.md)
- [5505: A busy cluster failed `flush`, `close`, `load`, restores and steps](5505-a-busy-cluster-failed-flushes-and-steps.md)
- [5506: A push outwaited the timeout that its caller gave](5506-a-push-outwaited-its-timeout.md)
- [5507: A signal's handler hung on the prefetch that it had interrupted](5507-a-signals-handler-hung-on-a-prefetch.md)
- [5613: In a crowd, a push stayed at a second leader that hung](5613-a-push-stayed-at-a-second-leader.md)
- [5616: Open: one message that takes over 30 s fails a call without a timeout](5616-a-long-message-shows-no-progress.md)
- [6309: An `_exit` that was imported before the client connected lost pushes (K10)](6309-an-exit-that-was-imported-early.md)
- [5616: One message that took over 30 s failed a call without a timeout](5616-a-long-message-shows-no-progress.md)

## Changes to tables

- [A drop hit a renamed table](3060-a-drop-hit-a-renamed-table.md)
- [A name was opened from an old map](3061-a-name-was-opened-from-an-old-map.md)
- [An alter returned before the shards had it](3062-an-alter-returned-before-the-shards-had-it.md)
- [A restore brought back an old wire](3063-a-restore-brought-back-an-old-wire.md)
- [A snapshot held a namesake](3064-a-snapshot-held-a-namesake.md)
- [A new rate turned a cursor back](3065-a-new-rate-turned-a-cursor-back.md)
- [Stats were of another table](3066-stats-were-of-another-table.md)
- [An alter left the rate](3067-an-alter-left-the-rate.md)
- [One alter command undid another](3068-one-alter-command-undid-another.md)
- [A rate that timed out overruled the next](3069-a-rate-that-timed-out-overruled-the-next.md)
- [A repeated swap swapped back](3070-a-repeated-swap-swapped-back.md)
- [A reserved name became free](3071-a-reserved-name-became-free.md)
- [3360: Lost pushes left the exit code at 0](3360-lost-pushes-with-exit-code-0.md)
- [3361: `stats(timeout=inf)` panicked](3361-an-endless-timeout-panicked.md)
- [3362: A node that was behind called a table dropped](3362-a-node-that-was-behind-called-a-table-dropped.md)
- [3363: A large pull with a prefixed read token was never answered](3363-a-teams-large-pull-was-never-answered.md)
- [3364: After a restore, calls gave the wrong error](3364-wrong-errors-after-a-restore.md)
- [3365: An idle worker rounded values for a table's former wire](3365-an-idle-worker-rounded-for-a-former-wire.md)
- [3366: Just after a swap, a gateway could serve the name's former table](3366-a-gateway-just-after-a-swap.md)
- [3367: During a split, `changes` stalled, or reported deletions one call late](3367-changes-beside-a-split.md)
- [3368: A change of a table was made twice, or passed for made](3368-a-change-of-a-table-was-made-twice.md)
- [3369: An old timeout swallowed a swap, and a repeat put a third table live](3369-an-old-timeout-swallowed-a-swap.md)
- [3370: A new worker opened a dropped table](3370-a-new-worker-opened-a-dropped-table.md)
- [3371: A dropped table's object reached its namesake, and a restore freed reserved names](3371-names-beside-a-restore.md)
- [3372: A deletion that was in doubt was applied in part](3372-a-deletion-was-applied-in-part.md)
- [3560: A step's second table was rounded for a former wire](3560-a-second-table-after-a-pause.md)
- [3561: A full node gave up a restore's empty tables](3561-a-full-node-gave-up-empty-tables.md)
- [3661: Alterations restarted every rebuild](3661-alterations-restarted-every-rebuild.md)
- [3663: More candidates forgot all counts](3663-more-candidates-forgot-all-counts.md)
- [3664: Snapshots lack the admission counts from release 0.2.0 (open)](3664-open-snapshots-lack-the-counts-of-0.2.0.md)
- [3665: An altered lifetime held up other tables' steps](3665-an-altered-lifetime-held-up-steps.md)
- [3709: A lookup without IDs had the `dim` of a name's former table](3709-an-empty-lookup-had-a-former-dim.md)
- [3711: A clone took a `max_rows` below the number of shards](3711-a-clone-took-too-few-rows.md)
- [3712: An `alter` of its source failed a clone](3712-an-alter-failed-a-clone.md)
- [3670: `recover` evicted rows by an old lifetime](3670-recover-evicted-rows-by-an-old-lifetime.md)
- [3864: A drop that had happened was called refused](3864-a-drop-that-happened-was-refused.md)
- [3950: Two identical swaps counted as one](3950-two-identical-swaps-counted-as-one.md)
- [3951: At level 1, the second repeat of a swap swapped back](3951-a-second-repeat-swapped-back-at-level-1.md)
- [4081: A repeat swapped the retired table back in](4081-a-repeat-swapped-the-retired-table-back-in.md)
- [4082: A failed call made an old swap recent](4082-a-failed-call-made-an-old-swap-recent.md)
- [4083: A cut comes before the check of its folder (open)](4083-a-cut-before-the-check-of-its-folder.md)
- [5400: The second retry of a drop dropped another job's table](5400-second-retry-of-a-drop.md)
- [5401: Workers trained a swapped-out table in silence](5401-training-a-swapped-out-table.md)
- [5402: `alter` reset settings that were not named](5402-alter-reset-other-settings.md)
- [5403: At level 2, a swap could hit a table that had just got the name](5403-swap-by-name-at-level-2.md)
- [6310: An `alter` put the present learning rate into the definition](6310-an-alter-took-the-present-rate.md)

## PyTorch

- [0211: A complete PyTorch checkpoint did not survive a power cut](0211-the-seal-was-not-synced.md)
- [0213: Checkpoints of wrapped models could not be loaded](0213-checkpoints-of-wrapped-models.md)
- [0214: `embedps.torch.load` erased the pushes of other jobs](0214-load-took-back-other-jobs-tables.md)
- [0261: A backward pass was taken for another thread's](0261-a-pass-of-the-wrong-thread.md)
- [0263: A prefetch that could not deliver blocked its batch](0263-a-prefetch-that-cannot-deliver.md)
- [0271: A rank without modules brought other jobs' tables into a checkpoint](0271-a-rank-without-modules.md)
- [0321: `load` of a checkpoint of 0.2.0 erased other jobs' pushes](0321-an-old-checkpoint-and-other-jobs.md)
- [0395: With `attach`, a wrapped or second optimizer pushed nothing](0395-wrapped-and-second-optimizers.md)
- [0396: Gradients were pushed with a `GradScaler`'s scale on them](0396-scaled-gradients-were-pushed.md)
- [0397: Any change to the stand-in's gradient was taken for a factor of the rows](0397-any-change-was-a-factor.md)
- [0398: Clipping by the 2-norm was wrong for shared tables and for several workers](0398-the-norm-of-shared-rows.md)
- [0399: Gradients that `zero_grad()` had cleared were pushed, or ended the job](0399-cleared-gradients-were-pushed.md)
- [0400: In a model in `.half()`, rows were pushed with their loss scale still on](0400-a-loss-scale-in-half.md)
- [0401: A `step()` that raised had thrown the rows' gradients away](0401-a-step-that-raised.md)
- [0402: `accumulate(model, scaler)` dropped every step if only the rows overflowed](0402-accumulate-dropped-every-step.md)
- [0403: Without `attach` you were not always told that the rows are not clipped](0403-clipping-without-attach.md)
- [0404: A lookup in a reentrant activation checkpoint pushed by itself](0404-a-reentrant-checkpoint-pushed.md)
- [0405: A restarted writer was stuck if its `GradScaler` skipped the batch that it died in](0405-a-skipped-batch-stopped-a-writer.md)
- [0406: `backward()` failed with an optimizer in backward, or with compiled autograd](0406-other-hooks-of-backward.md)
- [0415: A schedule trusted its own memory of the table's rate](0415-a-schedule-trusted-its-memory.md)
- [0416: A scheduler undid a `set_lr`](0416-a-scheduler-undid-set-lr.md)
- [0417: With a scheduler, training stopped when only the catalog was down](0417-a-scheduler-needed-the-catalog.md)
- [0418: A schedule was followed only roughly, and by other workers late](0418-a-schedule-was-followed-roughly.md)
- [0419: An optimizer made with a rate of 0 left the rows at their full rate](0419-a-first-rate-of-zero.md)
- [0420: The schedule in a checkpoint of 0.2.0 would have counted twice](0420-a-schedule-in-an-old-checkpoint.md)
- [0550: A step that went on to another pushed before it had clipped](0550-a-step-that-was-not-innermost.md)
- [0551: A hook that clips before the step came after the push](0551-a-hook-that-clips-before-the-step.md)
- [0552: Clipping by `register_hook` on every parameter left the rows unclipped](0552-a-hook-on-the-stand-in.md)
- [0553: A norm for the log let a wrong scaling through](0553-a-norm-hid-a-wrong-read.md)
- [0554: An optimizer that replaced an attached one was not attached](0554-a-replaced-optimizer.md)
- [0555: Watching every `GradScaler` broke code that had nothing to do with it](0555-scalers-of-other-code.md)
- [0556: A loop with `accumulate` was not told that the rows ignore its scheduler](0556-accumulate-and-a-changed-rate.md)
- [0557: The schedule in an old checkpoint still counted twice, or a user's rate was undone](0557-an-old-checkpoint-saved-again.md)
- [0558: An optimizer that was made with another rate, and then loaded, moved the rows 100 times too far](0558-resuming-with-another-rate.md)
- [0559: Open: without `attach`, the rows are pushed before they can be clipped](0559-open-rows-pushed-before-clipping.md)
- [0560: Open at first: a rate that a schedule of 0.2.0 left in a table stays there](0560-open-a-rate-that-an-old-schedule-left.md)
- [0610: `embedps.torch.load` ran code from the folder](0610-load-ran-code.md)
- [0611: `load` gave a model of two steps without a word](0611-a-model-of-two-steps.md)
- [0612: A PyTorch save that had failed could not be repeated under its name](0612-a-failed-save-kept-its-name.md)
- [0613: If one rank's dense half failed to load, the others waited](0613-ranks-waited-for-a-failed-load.md)
- [0614: `prefetch` served old rows without end, and overwritten batches](0614-prefetched-rows-without-end.md)
- [0615: `EmbeddingBagCollection` ignored `inverse_indices`](0615-inverse-indices.md)
- [0660: A checkpoint could change the classes of the process that loaded it](0660-a-checkpoint-changed-classes.md)
- [0661: A checkpoint no longer loaded if its schedule called NumPy](0661-a-rate-from-numpy.md)
- [0662: A save removed the dense half of a snapshot that was then finished](0662-a-finished-save-lost-its-dense-half.md)
- [0663: Clearing a failed save away hid the one that had repeated it](0663-a-cleared-attempt-hid-the-next.md)
- [0664: `prefetch` refused a batch that came twice, and missed a NumPy buffer](0664-what-prefetch-took-for-overwriting.md)
- [0666: A hook that clipped through `.data` left the rows unclipped](0666-a-hook-that-clips-through-data.md)
- [0755: A rate that a schedule of 0.2.0 had left in a table counted twice](0755-a-rate-that-0-2-0-has-changed.md)
- [0756: An optimizer's state did not tell the rate that it was made with](0756-the-full-rate-in-the-state.md)
- [0757: A copy of an attached optimizer was not attached](0757-a-copy-was-not-attached.md)
- [0758: Hooks still clipped the stand-in's gradient unseen](0758-hooks-that-wrote-unseen.md)
- [0759: `prefetch` missed writes to a window, and to a batch of the user's own class](0759-windows-and-attributes.md)
- [0876: A worker that had not heard of a rate of 0.2.0 put its factor on top](0876-a-shard-refuses-a-factor-on-an-old-rate.md)
- [0877: A rate that nobody had changed passed for one of 0.2.0 after an import](0877-an-imported-rate-passed-for-an-old-one.md)
- [0878: A copy of an optimizer took an old state's lowered rate for the full one](0878-an-old-state-loaded-into-a-copy.md)
- [0879: A hook that dropped the gradient was passed over](0879-a-hook-that-dropped-the-gradient.md)
- [0880: Open at first: a hook that clips through raw memory is not noticed](0880-open-a-hook-that-writes-to-raw-memory.md)
- [0881: A rate of -0 from 0.2.0 passed for the user's](0881-a-rate-of-minus-zero.md)
- [0958: `prefetch` missed tensors in slots, and in attributes that are containers](0958-slots-and-containers-of-a-batch.md)
- [1057: A hook that clipped through raw memory left the rows unclipped](1057-a-hook-that-took-raw-memory.md)
- [1100: A module's gradients were lost when two devices began a pass at once](1100-two-devices-two-passes.md)
- [1101: A push from before a restore landed in the restored table](1101-an-unsent-push-crossed-a-restore.md)
- [1102: On a GPU, a step within `backward()` had no batch number](1102-a-step-in-a-hook-had-no-number.md)
- [1103: A pass within a pass pushed by itself if it ended on another thread](1103-an-inner-pass-ended-elsewhere.md)
- [2300: A batch that was overwritten past its start](2300-a-batch-overwritten-past-its-start.md)
- [3160: A load replaced rows before the optimizer refused](3160-a-load-replaced-rows-before-the-optimizer-refused.md)
- [3161: Loading a part of a model took back all tables](3161-loading-a-part-of-a-model-took-back-all-tables.md)
- [3162: A load replaced a table of another definition](3162-a-load-replaced-a-table-of-another-definition.md)
- [3163: A detached feature counted as trained](3163-a-detached-feature-counted-as-trained.md)
- [3164: The pipeline dropped a batch when it raised](3164-the-pipeline-dropped-a-batch-when-it-raised.md)
- [3165: Workers decided by their share of the norm](3165-workers-decided-by-their-share-of-the-norm.md)
- [3166: A joined rank pushed its last batch again](3166-a-joined-rank-pushed-its-last-batch-again.md)
- [3167: A repeated combined step counted twice](3167-a-repeated-combined-step-counted-twice.md)
- [3168: Prefetched rows lacked many steps](3168-prefetched-rows-lacked-many-steps.md)
- [3169: Prefetch missed reused lengths and weights](3169-prefetch-missed-reused-lengths-and-weights.md)
- [3170: Prefetch swallowed lost pushes](3170-prefetch-swallowed-lost-pushes.md)
- [3171: A save through another client mixed two steps](3171-a-save-through-another-client-mixed-two-steps.md)
- [3480: A part of a model took back a table without a module](3480-a-part-of-a-model-took-back-a-table-without-a-module.md)
- [3481: A retry lost the dense gradients](3481-a-retry-lost-the-dense-gradients.md)
- [3482: A batch was repeated after half of its step](3482-a-batch-was-repeated-after-half-of-its-step.md)
- [3483: A failed evaluation was trained on](3483-a-failed-evaluation-was-trained-on.md)
- [3484: Two models trained one table in turns](3484-two-models-trained-one-table-in-turns.md)
- [3485: A rare feature counted as only read](3485-a-rare-feature-counted-as-only-read.md)
- [3486: A retry on one rank hung the job](3486-a-retry-on-one-rank-hung-the-job.md)
- [3487: A skipped step was pushed](3487-a-skipped-step-was-pushed.md)
- [3488: Scalings by hand gave another gradient](3488-scalings-by-hand-gave-another-gradient.md)
- [3489: A writer never passed a step that a fused optimizer skipped](3489-a-writer-never-passed-a-step-that-a-fused-optimizer-skipped.md)
- [3490: An optimizer in backward was refused after an alter](3490-an-optimizer-in-backward-was-refused-after-an-alter.md)
- [3491: A save during a replay had later rows](3491-a-save-during-a-replay-had-later-rows.md)
- [3492: The example advised a useless roll-back](3492-the-example-advised-a-useless-roll-back.md)
- [3494: A retry pushed gradients from before a roll-back](3494-a-retry-pushed-gradients-from-before-a-roll-back.md)
- [3495: A save after a roll-back was taken for a replay](3495-a-save-after-a-roll-back-was-taken-for-a-replay.md)
- [3496: A whole model was taken for a part](3496-a-whole-model-was-taken-for-a-part.md)
- [3497: A squared gradient could not be kept](3497-a-squared-gradient-could-not-be-kept.md)
- [3720: A wrapping optimizer pushed in parts](3720-a-wrapping-optimizer-pushed-in-parts.md)
- [3721: A repeated batch ran half of the model twice](3721-a-repeated-batch-ran-half-of-the-model-twice.md)
- [3722: A pipeline kept a failed step too long](3722-a-pipeline-kept-a-failed-step-too-long.md)
- [3723: Prefetched rows outlived another client's restore](3723-prefetched-rows-outlived-another-clients-restore.md)
- [3724: A save during a replay had later rows](3724-a-save-during-a-replay-had-later-rows.md)
- [3725: A load left a frozen table empty](3725-a-load-left-a-frozen-table-empty.md)
- [3726: A save misread its path and its timeout](3726-a-save-misread-its-path-and-its-timeout.md)
- [3730: A wrapper dropped an inner step](3730-a-wrapper-dropped-an-inner-step.md)
- [3731: A closure missed earlier inner steps](3731-a-closure-missed-earlier-inner-steps.md)
- [3732: An unsaved table hid a replay](3732-an-unsaved-table-hid-a-replay.md)
- [3733: A rare table kept saves refused](3733-a-rare-table-kept-saves-refused.md)
- [3734: A held inner step took the number of a replayed batch](3734-a-held-step-took-a-replayed-number.md)
- [3820: A wrapper that raised held back an update](3820-a-raising-wrapper-held-back-an-update.md)
- [3821: An unnamed lookup repeated half of a pass](3821-an-unnamed-lookup-repeated-half-a-pass.md)
- [3822: A table alone in its block kept saves refused](3822-a-table-alone-in-its-block-kept-saves-refused.md)
- [3823: A skipped gradient was pushed in a process group](3823-a-skipped-gradient-was-pushed-in-a-process-group.md)
- [3824: Rows were taken for a bias](3824-rows-were-taken-for-a-bias.md)
- [3915: `load` dropped the saved state of a new optimizer](3915-load-dropped-a-new-optimizers-state.md)
- [3970: A close committed half of a batch](3970-a-close-committed-half-a-batch.md)
- [3971: A pipeline undid half of a pass](3971-a-pipeline-undid-half-a-pass.md)
- [3975: A regrouped state lost its full rate](3975-a-regrouped-state-lost-its-full-rate.md)
- [3976: Programs met both shapes of the stand-in](3976-programs-met-both-shapes.md)
- [3990: `load` missed the full rate of old groups](3990-load-missed-the-full-rate-of-old-groups.md)
- [3991: A compiled loop saw a vector](3991-a-compiled-loop-saw-a-vector.md)
- [4060: A computed zero was taken for a clear](4060-a-computed-zero-was-taken-for-a-clear.md)
- [4061: Hooks and compiled closures saw a vector](4061-hooks-and-compiled-closures-saw-a-vector.md)
- [4062: A state with old groups multiplied the rows' rate](4062-old-groups-multiplied-the-rate.md)
- [4063: Changes by hand that no guard saw](4063-changes-by-hand-that-no-guard-saw.md)
- [4070: A pipeline pushed a batch twice](4070-a-pipeline-pushed-a-batch-twice.md)
- [4071: A repeated batch counted twice in buffers](4071-a-repeated-batch-counted-twice-in-buffers.md)
- [4072: A writer could not go on after half a step](4072-a-writer-could-not-go-on-after-half-a-step.md)
- [4100: A model's `StopIteration` became an error](4100-a-models-stop-iteration-became-an-error.md)
- [4101: Three loops that still pass the guards (open)](4101-three-loops-that-pass-the-guards.md)
- [5110: A rare table made `resume` discard all training since the checkpoint](5110-a-rare-table-took-the-rows-back.md)
- [5111: `resume` took back a table that another job trains](5111-a-resume-took-back-another-jobs-table.md)
- [5112: A feature that was added again was replaced by its dropped table](5112-a-dropped-table-replaced-its-successor.md)
- [5113: `resume` undid a clone and swap](5113-a-resume-undid-a-swap.md)
- [5114: A job that moved back to its first cluster abandoned the second's training](5114-a-job-that-moved-back-lost-its-training.md)
- [5115: `save` confirmed a checkpoint whose ranks wrote to different folders](5115-a-checkpoint-in-two-folders.md)
- [5116: One flipped bit in the record deleted a sound checkpoint](5116-a-flipped-bit-deleted-a-checkpoint.md)
- [5117: An empty folder put untrained dense layers on trained rows](5117-an-empty-folder-beside-trained-rows.md)
- [5118: One table that was swapped, or dropped and restored, missed samples](5118-one-replaced-table-missed-samples.md)
- [5119: A fork's first `resume` ignored a `recover`](5119-a-forks-first-resume-ignored-recover.md)
- [5120: Batches counted twice after a restore of rows that other writers made](5120-restored-rows-of-other-writers.md)
- [5121: After a rollback to before a feature, `resume` skipped batches](5121-a-stale-table-skipped-batches.md)
- [5122: A table that was unfrozen during a run was not rolled back](5122-an-unfrozen-table-was-not-rolled-back.md)
- [5123: A fork of a job without writers started at the wrong step](5123-a-fork-counted-pushes.md)
- [5124: A kill in an experiment's first `resume` gave it production's rate](5124-an-experiment-got-productions-rate.md)
- [5125: Changing `merge_ranks` or the ranks after a crash gave wrong rows](5125-a-replay-with-other-shares.md)
- [5126: After a quiet stream, a job with `offsets` could not restart](5126-a-quiet-stream-blocked-the-restart.md)
- [5127: `offsets` and `fork` failed under a quota](5127-offsets-and-forks-under-a-quota.md)
- [5128: With a team's token, `roll_back` took the rows back, raised, and left a job that could not start](5128-a-teams-roll-back-left-a-dead-job.md)
- [5129: A table whose gradients had all been zero made `roll_back` refuse](5129-zero-gradients-refused-a-roll-back.md)
- [5130: A failure to delete an old checkpoint left the job with a stale record](5130-a-failed-deletion-left-a-stale-record.md)
- [5131: `save` could stay refused after a replay](5131-a-save-stayed-refused-after-a-replay.md)
- [5132: A job with `offsets` went back after any `recover` or restore](5132-offsets-went-back-needlessly.md)
- [5133: A long replay by hand damaged the dense layers in silence](5133-a-long-replay-by-hand.md)
- [5140: A restore of one table took all tables back](5140-one-restored-table-took-all-back.md)
- [5141: An adoption could save nothing](5141-an-adoption-saved-nothing.md)
- [5142: A folder that the job had left passed for the present one](5142-a-folder-that-was-left.md)
- [5143: The way out of a damaged record began at step 0](5143-an-adoption-began-at-0.md)
- [5144: Each resume of a warm-up loop forgot its unfrozen table](5144-a-resume-forgot-an-unfrozen-table.md)
- [5145: An exit without `close` passed for a crash in mid-step](5145-an-exit-passed-for-a-crash.md)
- [5146: A table that was unfrozen just before a save was not recorded](5146-unfrozen-just-before-a-save.md)
- [5147: A writer that was forgotten before the second checkpoint began again at 0](5147-a-writer-forgotten-early.md)
- [5148: A rollback with `tables=` raised after it had replaced the rows](5148-a-rollback-raised-after-its-restore.md)
- [5149: A sealed record could have another job's offsets dropped](5149-a-record-named-other-offsets.md)
- [5150: A quiet rank made a restart discard training](5150-a-quiet-rank-took-the-rows-back.md)
- [5151: A writer's first push waited in an outage](5151-a-first-push-waited-in-an-outage.md)
- [5152: A dropped table of offsets took the rows back even after a save](5152-dropped-offsets-outlived-a-save.md)
- [5803: Rows that were frozen after the forward pass got that gradient](5803-rows-frozen-after-the-forward-pass.md)
- [5804: From 1,024 IDs on, a NaN weight of padding made the bag NaN](5804-padding-was-multiplied-by-its-weight.md)
- [6300: Open: new writers take the rows back after a step that was complete](6300-a-complete-step-went-back.md)
- [6301: After a crash of a job of 0.5.0, a lagging table passed for a rare one](6301-a-lagging-table-passed-for-rare.md)
- [6302: Rows that were trained without writers passed for initial values](6302-trained-rows-passed-for-initial-values.md)
- [6303: A fork without writers counted the optimizer's steps](6303-a-fork-counted-steps.md)
- [6304: A writer that was forgotten in a job's first steps repeated them](6304-a-writer-forgotten-at-once.md)
- [6305: A table that a job of 0.5.0 had unfrozen got its batches twice](6305-an-unfrozen-table-of-0-5-0.md)
- [6306: `resume` raised after a kill if ranks had drifted 512 steps apart](6306-ranks-that-had-drifted-apart.md)
- [6307: `plain=True` refused a momentum that is a constant in the code](6307-a-momentum-in-the-code.md)

## Snapshots, restores and imports

- [0195: Parts that all succeeded, and could not be restored](0195-parts-that-never-restore.md)
- [0196: A late run with another number of parts spoiled a finished folder](0196-a-late-run-with-other-parts.md)
- [0197: Parts of two steps passed for one snapshot](0197-parts-of-two-steps.md)
- [0198: One dead writer made every snapshot useless for a new cluster](0198-unknown-positions.md)
- [0199: `import` reported success after a `recover` had lost its rows](0199-an-import-through-a-recover.md)
- [0200: A restore reported success with the old tables in place](0200-a-restore-that-the-catalog-lost.md)
- [0201: `resume` answered 0 for a table that was dropped and restored](0201-resume-of-a-dropped-table.md)
- [0202: The folder of a snapshot that was killed while it renamed its files](0202-overtaking-a-failed-snapshot.md)
- [0203: Writers that had room did not fit a cluster of the same size](0203-names-before-positions.md)
- [0240: The room for writers refused a restore](0240-the-writers-room-refused-a-restore.md)
- [0241: One of several parts, killed while it renamed its files, kept the folder for good](0241-a-killed-part-kept-its-folder.md)
- [0242: A second attempt with the same metadata finished the first](0242-a-second-attempt-with-the-same-metadata.md)
- [0243: A snapshot in an `atexit` handler was not waited for](0243-a-snapshot-on-the-way-out.md)
- [0535: A snapshot of many tables took memory for good](0535-a-cut-of-many-tables.md)
- [0536: A snapshot had pushes refused](0536-a-snapshot-had-pushes-refused.md)
- [0537: A restore filled nodes, and was refused where it fitted](0537-a-restore-rested-on-an-estimate.md)
- [0538: A restore that failed left its writers' names behind](0538-a-failed-restore-left-its-writers.md)
- [0539: The writers of earlier restores piled up until one was refused](0539-the-writers-of-earlier-restores.md)
- [0540: A part that died after its claim kept the folder](0540-a-dead-parts-claim.md)
- [0541: Parts of two steps with the same metadata cannot be told from one snapshot](0541-two-steps-with-the-same-metadata.md)
- [0625: A snapshot to S3 failed on a link of 100 Mbit/s](0625-a-narrow-link-to-s3.md)
- [0667: A restore from S3 failed on a link that the snapshot had got over](0667-a-narrow-link-from-s3.md)
- [0675: Snapshots and exports never ended over a narrow link](0675-a-page-that-outlasted-its-deadline.md)
- [0700: A second attempt finished a part of the first, which had died](0700-a-second-attempt-finished-a-dead-part.md)
- [0701: A restore that could not be dropped held up push after push](0701-a-restore-that-could-not-be-dropped.md)
- [0815: Writers that found no room refused a restore](0815-writers-without-room-refused-a-restore.md)
- [2491: What a restore and a schedule could delete](2491-what-a-restore-and-a-schedule-could-delete.md)
- [3100: A backup to S3 succeeded and lacked a file](3100-a-copy-that-s3-had-not-made.md)
- [3101: An export that was run again succeeded with the failed run's rows](3101-an-export-with-the-failed-runs-rows.md)
- [3102: A backup to `Path("s3://...")` landed on the local disk](3102-a-url-taken-for-a-folder.md)
- [3103: A restore replaced the tables of another cluster](3103-a-client-in-another-cluster.md)
- [3104: `embedps.ray.start` returned another job's cluster](3104-another-jobs-cluster-on-ray.md)
- [3106: Loads, imports, restores and clones succeeded, though `max_rows` had evicted their rows](3106-loads-that-evicted-their-rows.md)
- [3107: A clone that added `max_rows` to an expiring table evicted its hottest rows](3107-a-clone-that-evicted-hot-rows.md)
- [3108: An `alter` after the cut took ranks and ages out of a snapshot](3108-an-alter-after-the-cut.md)
- [3450: A split, or an `alter` that lowered nothing, evicted rows](3450-splits-and-alters-that-evicted.md)
- [3451: A table a little above `max_rows` lost rows in a copy, and stalled `stats`](3451-copies-of-overfull-tables.md)
- [3452: A snapshot had the definition from before an `alter`, and the rows from after it](3452-a-cut-with-an-older-definition.md)
- [3453: Imports and loads still evicted rows](3453-holes-in-the-check-of-loads.md)
- [3454: Rows expired early in a clone or a snapshot](3454-cuts-without-holds.md)
- [3455: `restore --drop-first` was unsafe beside restarts and splits](3455-drop-first-beside-restarts-and-splits.md)
- [3456: A checksum file or `chdir` made a backup fail](3456-stray-checksums-and-relative-paths.md)
- [3682: After a swap, a restore gave an object the other table's rows](3682-a-restore-gave-an-object-another-tables-rows.md)
- [3683: A failed `restore --drop-first` freed its tables' names](3683-a-failed-drop-first-freed-its-names.md)
- [3685: Beside a lost shard, creating a table with `max_rows` timed out](3685-a-lost-shard-held-up-new-tables.md)
- [3686: A restore outlasted its timeout](3686-a-restore-outlasted-its-timeout.md)
- [3687: A team could not free the name of a table that had left its prefix](3687-a-team-could-not-free-a-former-name.md)
- [3690: A restore replaced a table that was swapped in while it loaded](3690-a-restore-replaced-a-table-that-was-swapped-in.md)
- [3706: Programs of 0.3.0 copied a part of a table after a split](3706-earlier-programs-copied-half-a-table-after-a-split.md)
- [3690: Open: `recover --from` blocks writers that have not gone back](3690-recover-from-blocks-writers-needlessly.md)
- [3691: `forget_writer` missed a `recover` that another call had heard of](3691-forget-writer-missed-a-recover.md)
- [3689: Adding nodes can end a snapshot (open)](3689-a-move-ended-a-snapshot.md)
- [3912: A restore still replaced a table that was renamed into its way](3912-a-restore-still-replaced-a-renamed-table.md)
- [3913: A clone brought back a forgotten writer](3913-a-clone-brought-back-a-forgotten-writer.md)
- [3914: Writers lacked room after a restore](3914-writers-lacked-room-after-a-restore.md)
- [4080: A snapshot of a table object held another table](4080-a-snapshot-of-an-object-held-another-table.md)
- [4092: A clone or restore that got its room while it waited lost all positions](4092-room-made-meanwhile-cost-the-positions.md)
- [5301: A run that failed at its end deleted a snapshot that others needed](5301-a-failed-run-deleted-a-parent.md)
- [5302: After the clock was set back, retention deleted the newest snapshots](5302-retention-went-by-the-clock.md)
- [5303: A restore took an old snapshot, or another cluster's](5303-a-restore-took-the-wrong-snapshot.md)
- [5304: What killed runs left stopped all later backups](5304-leftovers-filled-the-disk.md)
- [5305: `restore --prefix` replaced trained tables](5305-a-prefix-replaced-trained-tables.md)
- [5306: A restore made a snapshot lack a table in silence, or fail for all teams](5306-a-restore-beside-a-snapshot.md)
- [5307: After `recover --from`, the batches of a prefixed table counted twice](5307-renamed-writers-counted-twice.md)
- [5308: A team's rename or drop ended the restore of all teams](5308-a-teams-rename-ended-a-restore.md)
- [5309: Backups that failed from the start raised no alert](5309-restarts-reset-the-backup-alerts.md)
- [5310: A backup during `--drop-first` took the place of the snapshot that was needed](5310-a-backup-during-drop-first.md)
- [5311: Requests to S3 ended after a fixed time](5311-s3-had-fixed-times.md)
- [5312: One transient error of S3 failed a snapshot](5312-s3-errors-were-sorted-by-their-text.md)
- [5313: Dense layers of over 5 GiB could not be saved in S3](5313-dense-layers-over-5-gib.md)
- [5314: A restore under new names got training's pushes refused](5314-a-restore-under-new-names-kept-its-memory.md)
- [5315: A restore in parts was refused for a team at its quota](5315-the-ledger-counted-against-a-quota.md)
- [5619: `restore --table` took a new cluster's empty table](5619-a-successors-empty-table-was-restored.md)

## Following

- [0210: A follower with swapped addresses deleted trained rows](0210-swapped-follower.md)
- [0320: A ring of three followers wrote to the training cluster](0320-a-ring-of-followers.md)
- [0460: A float16 copy rounded a float32 source without being told to](0460-a-copy-rounded-unasked.md)
- [0461: The lag did not count what the destination had lost](0461-the-lag-forgot-a-loss.md)
- [0462: A copy that was once full never followed again](0462-a-full-copy-never-followed-again.md)
- [0463: One changed table stopped all the others when the follower restarted](0463-one-table-stopped-a-restart.md)
- [0464: A follower hung when its destination was made anew](0464-a-follower-outlived-its-cluster.md)
- [0465: A follower on a slow link never got a row](0465-a-follower-on-a-slow-link.md)
- [0466: A follower of many tables used up its own connections](0466-a-follower-used-up-its-connections.md)
- [0467: A follower's memory grew with the number of tables](0467-a-followers-memory-grew.md)
- [0468: Followers of two sources fenced each other](0468-followers-of-two-sources.md)
- [0469: `changes` failed or outlasted its timeout while one node was silent](0469-changes-and-a-silent-node.md)
- [0470: `changes` and `snapshot` needed a connection to every leader](0470-changes-and-snapshots-needed-the-leader.md)
- [0650: Rows that were deleted for room stayed away, though the source had them](0650-deletions-for-room-outlived-their-reason.md)
- [0651: `changes` never got a row over a slow link](0651-changes-on-a-slow-link.md)
- [0652: `changes` of 512 healthy shards ran out of time on a busy machine](0652-changes-of-many-shards-on-a-busy-machine.md)
- [0710: The pages of `changes` stayed tiny after an outage](0710-pages-stayed-tiny-after-an-outage.md)
- [3330: A follower wiped a copy that had been made trainable](3330-a-follower-wiped-a-trained-copy.md)
- [3331: A copy that had evicted rows showed no lag](3331-an-altered-copy-showed-no-lag.md)
- [3332: A copy went on rounding after its source had stopped](3332-a-copy-went-on-rounding.md)
- [3333: After a rollback had undone a swap, a snapshot or a follower took the other table](3333-an-undone-swap.md)
- [3334: One table that could not be copied stopped a restarted follower](3334-one-table-stopped-a-restarted-follower.md)
- [3335: Two teams' followers fenced each other](3335-two-teams-followers-fenced-each-other.md)
- [4073: A follower refuses its own restored copy](4073-a-follower-refuses-its-own-restored-copy.md)
- [5404: `follow --overwrite` deleted a trained copy at its next start](5404-overwrite-at-every-start.md)
- [5405: A follower dropped the copy of a table that nobody had dropped](5405-copy-dropped-without-proof.md)
- [5406: A copy kept rounding after an exact table had replaced its source](5406-copy-kept-rounding.md)
- [5407: After a swap, the lag was too low](5407-lag-after-a-swap.md)
- [5408: A follower made no copy while the node in `--to` was down](5408-follower-needed-its-seeds.md)
- [5409: A draft held a team's rows outside its quota](5409-draft-beside-a-quota.md)
- [5410: `follow --prefix movies` left out the table `movies`](5410-prefix-left-out-its-own-name.md)
- [5430: A table that was taken over before level 4 was overwritten after training](5430-overwrite-before-finalize.md)
- [5431: Older snapshots that were copied into a series became its newest](5431-copied-snapshots-became-the-newest.md)
- [5432: The retry of a swap from a new client swapped back](5432-a-new-clients-retry-swapped-back.md)
- [5433: To a team's follower, a restore and a rename looked like a drop](5433-a-restore-looked-like-a-drop-to-a-team.md)
- [5434: The width of a table in a forged map overflowed](5434-a-forged-width-overflowed.md)
- [5435: The drop of `_follow` in a failover armed `--overwrite` again](5435-a-failover-armed-overwrite-again.md)
- [5436: A restore or a second rename let pushes through the name fence](5436-gaps-in-the-name-fence.md)
- [5805: After a swap, `changes` could return the retired table's rows](5805-changes-returned-a-retired-table.md)
- [5806: A cursor that was used again missed a swap that was taken back](5806-a-cursor-missed-a-swap-that-was-taken-back.md)

## Ray, containers and alerts

- [0212: On Ray, a driver that just ended lost every row in memory](0212-a-driver-that-just-ends.md)
- [0270: On Ray, the cluster was stopped before the driver's last pushes were saved](0270-the-last-pushes-of-a-driver.md)
- [0600: On Ray, new addresses gave an empty cluster beside the data](0600-ray-formed-a-cluster-beside-the-data.md)
- [0601: On Ray, machines that returned with their data got no node](0601-ray-machines-that-return.md)
- [0602: On Ray, tasks took the CPUs of a node whose actor had died](0602-ray-tasks-took-the-cpus.md)
- [0603: On Ray, one node that could not start kept a majority from starting](0603-ray-one-node-kept-all-from-starting.md)
- [0604: On Ray, a spare whose node could not start kept its place](0604-ray-a-spare-that-cannot-start.md)
- [0605: No alert fired for pods that were gone](0605-no-alert-for-pods-that-are-gone.md)
- [0606: No alert fired for a node whose scrape job had another name](0606-no-alert-under-another-job.md)
- [0607: The Compose file's three nodes each counted on 80% of their one machine](0607-compose-nodes-share-a-machine.md)
- [0665: On Ray, a machine that is known by its host name did not find its data](0665-ray-machines-with-names.md)
- [3510: A second Ray job's nodes joined the first one's cluster](3510-a-ray-job-joined-anothers-cluster.md)
- [3511: A machine that was quickly back in Ray got no node](3511-a-quickly-restarted-ray-machine-got-no-node.md)
- [3512: A gateway that ran as `nobody` in a user namespace admitted every local user](3512-unmapped-users-passed-for-nobody.md)
- [3513: Strangers could use up a gateway's memory and connections](3513-a-gateway-did-not-bound-strangers.md)
- [3514: Waiting lookups took nine times a gateway's room](3514-a-gateway-counted-only-rows.md)
- [3515: Calls that waited for a dead shard kept out those for sound ones](3515-calls-for-a-dead-shard-filled-a-gateway.md)
- [3516: A stall of 80 ms made a gateway end a ranker's connection](3516-a-stall-ended-a-rankers-connection.md)
- [3517: A gateway replaced its valid certificate by an expired one](3517-a-gateway-took-an-expired-certificate.md)
- [3518: Beside a paused node, a gateway took seconds to refuse a token](3518-a-gateway-was-slow-to-refuse-a-token.md)
- [3519: Ten seconds after SIGTERM, a gateway cut off calls that still had time](3519-a-stopping-gateway-cut-calls-off.md)
- [3520: The error of a real bad sector ended the whole node](3520-a-bad-sector-ended-the-node.md)
- [3700: A log that nobody read stopped the cluster](3700-an-unread-log-stopped-the-cluster.md)
- [5607: No alert fired for disks that were too small, and a critical one fired for a node that was cut off (O102, O103)](5607-alerts-missed-disks-and-blamed-a-cut.md)
- [5800: On Ray, a relative `data` put the rows into the cache of the job's code](5800-ray-kept-rows-in-its-code-cache.md)
- [5801: On Ray, a machine with an earlier cluster's folder was given to the workers](5801-ray-listed-an-earlier-clusters-node.md)
- [5802: On Ray, the end of a job dropped its workers' last pushes in silence](5802-ray-workers-lost-their-last-pushes.md)
- [5820: On Ray, a returned machine waited for two workers to start before it got its node](5820-ray-started-two-workers-for-a-returned-machine.md)
- [5821: An actor's call could still return although its push was not saved](5821-an-actors-call-returned-without-its-pushes.md)
- [5822: A cursor misses another table under a name of two renames ago](5822-a-cursor-misses-a-name-that-was-two-renames-ago.md)
- [6308: A call of an actor returned although its thread's pushes were not saved](6308-a-thread-of-an-actor-lost-its-pushes.md)

## Tests and the simulator

- [0524: A false alarm of a fuzzer, and two waits without an end](0524-two-faults-of-tests.md)
- [0583: `--lasting` excused too much after a removal](0583-the-simulator-excused-too-much.md)
- [0629: A test waited for a dead node to stay a voter](0629-a-test-waited-for-a-dead-voter.md)
- [0638: No random seed waited for memory](0638-seeds-that-lack-room.md)
- [0711: `--lasting` excused groups that had lost no sound voter](0711-an-excuse-for-the-wrong-group.md)
- [0712: `--lasting` ran no `recover` after one of two voters had crashed in memory mode](0712-one-of-two-voters-in-memory-mode.md)
- [0735: A test of read tokens raced with the catalog's own entry](0735-a-test-raced-with-the-catalog.md)
- [0736: A test read a node's memory a tick too early](0736-a-test-read-a-gauge-too-early.md)
- [0760: Tests by hand could take random bytes for a table's name](0760-a-table-name-among-random-bytes.md)
- [0800: `--lasting` let any group need `recover` once one had two voters](0800-an-excuse-for-each-group.md)
- [0830: Five tests had races or waits of their own](0830-races-of-the-tests-own.md)
- [0860: The tests of crowds compared two CPU times](0860-tests-of-crowds-compared-times.md)
- [0908: `--lasting` blamed a group that it should have excused](0908-two-false-alarms-of-the-simulator.md)
- [0980: The simulator's operator missed a node without room](0980-the-simulators-operator-missed-a-full-node.md)
- [1012: The simulator took a record in doubt for a stray replica](1012-a-record-in-doubt-passed-for-a-stray.md)
- [1840: A test of the seal raced the follower's record](1840-a-test-of-the-seal-raced-the-followers-record.md)
- [2320: Repairs in memory mode deleted every checkpoint](2320-repairs-deleted-every-checkpoint.md)
- [2360: Two stories that relied on luck in their setup](2360-two-stories-that-relied-on-luck.md)
- [3547: The simulator took a waiting shard for a lost one](3547-a-waiting-shard-was-taken-for-lost.md)
- [3545: The simulator took an unchecked replica in memory for a sound one](3545-an-unchecked-replica-in-memory-counted-as-sound.md)
- [3760: The simulator missed a zone that a late announcement tipped](3760-the-simulator-missed-a-zone-that-a-late-announcement-tipped.md)
- [3800: Tests that raced a log line or a leader](3800-tests-that-raced-a-log-line-or-a-leader.md)
- [3910: A test took a decline for a verdict](3910-a-test-took-a-decline-for-a-verdict.md)
- [3942: Three scenarios of the judge could not pass](3942-scenarios-that-could-not-pass.md)
- [3943: The simulator left a node on the old release, and then demanded a split](3943-the-simulator-left-a-node-on-the-old-release.md)
- [3918: Two fixes met in one test](3918-two-fixes-met-in-one-test.md)
- [4030: Ray was given a test's port](4030-ray-was-given-a-tests-port.md)
- [4031: A test's HTTP port was free while its node was down](4031-an-http-port-was-free-while-its-node-was-down.md)
- [4032: Ray tests counted on a raylet's leaving within a second](4032-ray-tests-counted-on-a-raylets-goodbye.md)
- [4033: The tests' Ray clusters raced to write one token](4033-ray-clusters-raced-to-write-one-token.md)
- [4045: Two tests did not wait for their pause](4045-a-test-did-not-wait-for-its-pause.md)
- [4046: A test's stolen connection ended by its silence](4046-a-stolen-connection-ended-by-its-silence.md)
- [4047: A push of millions of empty sections unseats its leader](4047-a-push-of-empty-sections-unseats-its-leader.md)
- [5031: A caller's first message is due in five seconds](5031-silent-callers-stayed-too-long.md)
- [5032: A gradient's square overflowed, and its step had no bound](5032-a-square-overflowed.md)
- [5200: Replacing Lightning's link deleted the best checkpoint's rows (L108)](5200-a-link-took-the-best-rows.md)
- [5201: Lightning's second checkpoint of a step held the first one's rows (L109)](5201-two-files-shared-old-rows.md)
- [5202: `CheckpointIO` took the rows back inside `keep_rows` (L110)](5202-lightning-ignored-keep-rows.md)
- [5203: After a power cut, Lightning's surviving file had lost its rows (L111)](5203-a-power-cut-kept-a-file-without-rows.md)
- [5204: With `ddp_fork`, `fit` raised after all training (H134)](5204-forked-ranks-could-not-hand-over.md)
- [5205: A kill during a save of Hugging Face's Trainer left no checkpoint with rows (L112)](5205-a-kill-left-hugging-face-no-rows.md)
- [5206: The Trainer's checkpoint on SIGTERM had no rows (L113)](5206-the-checkpoint-on-sigterm-had-no-rows.md)
- [5207: A Trainer that resumed from an earlier step ruined a later checkpoint (L114)](5207-an-earlier-resume-ruined-a-checkpoint.md)
- [5208: A new rate at a restart gave 100 times that rate, or 0 (W108)](5208-a-saved-rate-without-its-scheduler.md)
- [5209: An optimizer from Accelerate ignored the new rate (W109)](5209-a-wrapper-ignored-the-new-rate.md)
- [5210: An added group stayed at the warm-up's first rate (W110)](5210-a-new-group-stayed-in-the-warm-up.md)
- [5211: A job with TorchRec's optimizers saved, but could not resume (H129)](5211-torchrecs-optimizers-could-not-resume.md)
- [5212: `CyclicLR` trained the rows at 100 times their rate (W113)](5212-cyclic-lr-multiplied-the-rows-rate.md)
- [5213: After a rollback, a batch that was read ahead counted twice (W112)](5213-a-batch-read-ahead-counted-twice.md)
- [5214: The rows went back before a load that then failed](5214-the-rows-went-back-before-a-failed-load.md)
- [5215: A renamed dense layer was left unloaded](5215-a-renamed-layer-was-left-unloaded.md)
- [5216: Lightning's `BaseFinetuning` raised on a stand-in](5216-finetuning-compared-a-stand-in.md)
- [5217: Accelerate's clipping raised on several ranks](5217-accelerate-could-not-clip-on-two-ranks.md)
- [5218: A long restore outlasted the process group's timeout (H135)](5218-a-long-restore-outlasted-the-group.md)
- [5219: Under NCCL, all ranks would have gathered objects on GPU 0](5219-objects-were-gathered-on-gpu-0.md)
- [5220: A factor in a `plain=True` step missed the rows (K15)](5220-a-factor-in-a-declared-step.md)
- [5221: A stand-in's size is right for TorchRec's configs, and otherwise still unknown (K14)](5221-a-stand-ins-size.md)
- [5222: Clipping by a layer's names, and a cast layer, escaped their checks (K16)](5222-two-checks-with-gaps.md)
- [5230: A failed resume of Lightning replaced its checkpoint with untrained layers](5230-a-failed-resume-replaced-its-checkpoint.md)
- [5231: A batch that was read ahead still counted twice (W112)](5231-a-short-rollback-still-counted-a-batch-twice.md)
- [5232: A saved rate came back under a fresh warm-up, and a new peak was ignored (W108)](5232-a-saved-rate-under-a-fresh-warm-up.md)
- [5233: TorchRec's warm-up around a `CombinedOptimizer` lost its place](5233-a-warm-up-of-combined-optimizers-began-again.md)
- [5234: Lightning's `test` raised on several ranks](5234-lightning-could-not-test-on-two-ranks.md)
- [5235: A group that the loop had added could not resume with its scheduler](5235-an-added-group-could-not-resume.md)
- [5236: `load_best_model_at_end` inside `keep_rows` raised after all training](5236-the-best-model-raised-after-all-training.md)
- [5237: A renamed layer passed beside a replaced feature](5237-a-renamed-layer-beside-a-replaced-feature.md)
- [5621: A Lightning trainer that had failed could still save layers and rows of different steps](5621-a-failed-trainer-still-saved.md)
- [5622: Deleting a checkpoint ended a Lightning run with an `AssertionError`](5622-a-deleted-checkpoint-ended-a-run.md)
- [5623: With gradient accumulation, a batch that was read ahead of a rollback counted twice (W112)](5623-a-stale-batch-in-an-accumulated-step.md)
- [5624: `SequentialLR` and `ReduceLROnPlateau` went unseen outside `extra` (W108)](5624-two-schedulers-went-unseen.md)
- [6400: Before `finalize`, a running follower overwrote training](6400-a-running-follower-overwrote-training.md)
- [6401: A wrong clock ordered the snapshots of merged series](6401-a-wrong-clock-ordered-merged-series.md)
- [6051: At the advised fill, an equal node could not replace a lost one (H113)](6051-an-equal-node-could-not-replace-a-lost-one.md)
- [6052: A reboot beside a lost zone stopped a catalog of five (H114)](6052-a-catalog-of-five-beside-a-lost-zone.md)
- [6250: Idle connections took a small node past its memory limit (H111)](6250-idle-connections-passed-the-memory-limit.md)
- [6251: `init` accepted more shards than a node can serve (H112)](6251-init-accepted-more-shards-than-a-node-can-serve.md)
- [6350: A `max_rows` evicted at random right after a table had got a lifetime](6350-a-max-rows-evicted-untrained-rows-at-random.md)
- [6351: An unconfirmed table forgot which rows were cold, and a forgotten `alter` deleted rows (K2)](6351-an-unconfirmed-lifetime-lost-its-ranks.md)
- [6352: Former members erased the last copy of a lost child, and `recover` hid such files](6352-former-members-erased-a-lost-childs-rows.md)
- [6353: A worker's later version took its pushes past the name fence](6353-a-later-version-passed-the-name-fence.md)
- [6354: `status` called a cluster healthy beside an alarm of loss (K6)](6354-status-was-healthy-beside-an-alarm.md)
- [6200: One paused follower stalled a third of the workers for ten seconds (H108, K39)](6200-a-line-at-a-paused-node.md)
- [6201: A link that drops large packets all but stopped a worker (H109, K33)](6201-a-link-that-drops-large-packets.md)
- [6202: Three dead connections at once delayed a push for up to 11 s (K47)](6202-three-dead-connections.md)
- [6001: Half a minute after a member's return, one crash stopped all pushes (H110)](6001-a-crash-during-a-paced-replay.md)
- [6002: Copies from busy servers crawled](6002-copies-from-busy-servers-crawled.md)
- [6150: A full line of pulls starved workers (H101)](6150-a-full-line-starved-workers.md)
- [6151: Trainers' keys shut read tokens out of the line (H102)](6151-trainers-keys-shut-readers-out.md)
- [6152: Up to 64 workers starved each other (H103)](6152-few-workers-starved-each-other.md)
- [6153: A few clients on a slow link stopped everybody's pulls (H104)](6153-slow-links-held-up-everybody.md)
- [6154: Readers that rested held the line's window (H137)](6154-resting-readers-held-the-window.md)
- [6404: A crowd's questions about progress took a quarter of an overloaded set](6404-a-crowds-questions-took-a-quarter.md)
- [6405: A copy's throttle stayed shut, and rebuilds hung](6405-a-copys-throttle-stayed-shut.md)
- [6406: A full log was freed at one checkpoint a tick](6406-a-full-log-waited-for-ticks.md)
- [6407: A test opened a table while the catalog had no leader](6407-a-test-opened-a-table-beside-full-disks.md)
