# A drained position failed with DATA_EXPIRED

**Found by** a model tester of the readers: `read --group`, `read --cut` and `group describe` failed after idle scaling and the expiry of processed events.

Cause, fix, test and cost are those of [caught-up-cut-expires](caught-up-cut-expires.md).
