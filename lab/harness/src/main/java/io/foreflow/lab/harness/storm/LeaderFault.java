package io.foreflow.lab.harness.storm;

/** What happens to the leader in the middle of the last storm. */
enum LeaderFault {
    /** SIGKILL. Its connections close, so receivers know at once. */
    KILL,
    /** SIGSTOP. Nothing closes, as when a machine loses power, so receivers wait out their leases. */
    PAUSE
}
