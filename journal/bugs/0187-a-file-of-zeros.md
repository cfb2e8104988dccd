# 0187: A file of zeros let anybody in

**How it showed.** The file of secrets was overwritten by 64 zero bytes. The node turned the real secret away, and let in a caller
with none as the owner.

**Cause.** A zero passed for a character, and HMAC pads its key with zeros. So this was the empty secret. A short start followed
by zeros would have been that short secret.

**Fix.** No secret or token may hold a zero byte, or the 255 of erased flash, whether it comes from a file or a variable. A
running node keeps what it has, and no node starts on such a file. HMAC also makes a key of over 64 bytes equal to its hash, but
that is as hard to guess as the key.

**Tests.** `test_a_file_of_zeros_opens_no_node_to_strangers`, `no_blank_bytes_are_taken_for_a_secret`. Planted:
`zeros-are-a-secret`.

**Cost.** A secret of raw bytes that has one of these must be replaced before an upgrade.

**Attacked.** Every way of making a secret that the documents give makes text, which has neither byte.
