package io.foreflow.protocol.feed;

/**
 * What a frame says to one receiver alone. Each stamp repeats all that earlier ones said. The counts wrap around.
 *
 * @param nonce the session's latest after whose arrival a quorum confirmed the leader
 * @param messages how many the leader had sent in the session, so that a relay which holds one back passes on no lease
 * @param acknowledged how many of the session's reports are committed
 */
public record Stamp(long nonce, int messages, int acknowledged) {}
