# After a rollback of the controller, a new stream took over a forgotten one

**Found by** a model tester of the core. The symptom, cause, fix and tests are in
[old-voter-disk-deletes-history](old-voter-disk-deletes-history.md).
