package io.tierstream.client.writer;

import io.tierstream.client.AppendCallback;

/** The callback of events that their caller can withdraw from a writer with {@link StreamWriter#enableWithdrawal}. */
public interface WithdrawableCallback extends AppendCallback {
    /** Once true, it stays true. The events are then not sent, or sent again, and fail with {@code CLOSED}. The session continues. */
    boolean isWithdrawn();
}
