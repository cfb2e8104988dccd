# 0173: A follower that could confirm nothing kept a leader of five in office

**How it showed.** B's disk hung, and the leader A lost its links to D and E. C, D and E were sound, reached each other, and elected nobody.

**Cause.** B's answers to heartbeats counted towards A's majority, so C went on following A, and refused the others' trial votes. B's delay explained A's, so nobody complained.

**Fix.** The rule of [170](../decisions/0170-a-leader-with-a-full-log.md). C tells A that it hears a majority that can write without A. Afterwards A is not handed the lead that the catalog wants for it, because it hears no such majority.

**Tests.** `test_three_sound_replicas_of_five_replace_a_leader_that_cannot_commit`, the story of that name, and `the_lead_is_not_handed_to_a_node_that_hears_no_majority_that_can_write`.

**Cost.** That of 170.
