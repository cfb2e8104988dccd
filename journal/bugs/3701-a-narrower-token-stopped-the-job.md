# 3701: A rotation to a narrower token stopped the job

**Found by** the tester of guards.

**How it showed.** A job's file went from the secret to train tokens. Its pushes were never saved, and the error blamed different secrets.

**Cause.** A reload refused any other role or prefix, and the connection dropped that error.

**Fix.** A client takes another role, unless that only reads. The first fix took that too, and the tester of this fix then saw applied pushes reported as refused. Taking another prefix was tried: a pull of a table outside it was then told that the table had been dropped, and a follower would believe that too. So that is still refused, but calls now say why, and their pushes are saved once the file is mended.

**Test.** `test_a_job_loses_no_push_to_a_rotation_that_narrows_its_token`.
