# title-needs-a-delete: a title named a needless delete

- **Found by:** an independent model tester.
- **Showed as:** a bug planted in WiredTiger, which needs a rolled-back write, got a second group, "lost update; needs a delete".
- **Cause:** the classifier minimizes a schedule while its phenomenon occurs, here two concurrent writes of one key that both commit. If one of them was a `DELETE`, it removed the
  key's first version. A correct engine then finds no row, writes nothing and detects no conflict, so the phenomenon stayed without the bug, and only with the delete.
- **Fix:** a committed `DELETE` of a key that cannot have had a row is no write. That rule existed for range deletes. The three cases of that campaign now have one cause.
- **Test:** `IneffectiveWriteTest.deleteWritesOnlyKeysThatMayHaveARow`.
- **Cost:** None.
