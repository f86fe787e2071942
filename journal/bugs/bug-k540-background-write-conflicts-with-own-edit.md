# K540: a background photo conflicts with the device's own later edit

Status: open

**Found by** an independent test that used release 0.4.0 as a field-service company would.

**How it shows.** An update of a job overtakes that job's photo. If the volume was restored or the table rebuilt meanwhile, the server compares the photo's parent by its values, and
refuses the photo. The write stays in the outbox.

**Cause.** `commutes_with` lets the update pass, although the check of the parent's identity can read all its values.

**Options.** None was built.

| Option | Objection |
| --- | --- |
| Let the update wait | A job could not be finished before its photos are uploaded, which is the purpose of a background write |
| Name the update's commit as the origin of the parent | It covers only a restore before that commit, and the photo would have to wait for its outcome |
| Add the parent's image after each overtaking write to the photo | It needs a wire field, and stores the photo's script again for each such write, also while it is being staged |

**Case.** `outbox/background_write_conflicts_with_own_later_write`.
