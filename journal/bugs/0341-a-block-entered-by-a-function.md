# 0341: A generator renumbered a block through a function

**How it showed.** As in [322](0322-a-generator-renumbered-a-block.md), but the generator entered its block through a function or a class of its own. The push got the generator's number.

**Cause.** Only the frame that had entered the block was looked at, and that was no generator.

**Fix.** A block hides no other while any generator that led to it is suspended.

**Test.** `test_nor_does_one_whose_block_a_function_has_entered_for_it`.

**Cost.** That of 322.

**Attacked.** A second reader ran its test and read the rule, and found nothing. A generator that has ended counts as suspended, which can give an error but no wrong number.
