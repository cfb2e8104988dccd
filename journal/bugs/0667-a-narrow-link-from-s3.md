# 0667: A restore from S3 failed on a link that the snapshot had got over

**How it showed.** At 10 Mbit/s each download was cut off every 30 s, and resumed. One that was cut off more than ten times failed, though its bytes kept coming.

**Cause.** The library resumes a download only ten times, and within three minutes of its start. [625](0625-a-narrow-link-to-s3.md) mended only uploads.

**Fix.** If the library gives up after some bytes have come, the rest of the same version of the file is asked for.

**Cost.** If S3 hangs in the middle of a file, the failure can take twice as long.

**Test.** `test_a_download_goes_on_however_often_it_is_cut_off`.

**Attacked.** A further reader read the change, and found nothing.
