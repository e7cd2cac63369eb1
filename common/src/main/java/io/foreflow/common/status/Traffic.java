package io.foreflow.common.status;

import io.foreflow.wire.TrafficCounts;

/**
 * Bytes that went to reducers through agents, by what the agent could do about them.
 *
 * @param managedBytes of fetches that an active agent scheduled
 * @param observedBytes of fetches that it only timed, because it was not active
 * @param passThroughBytes of connections that it did not parse, because it was in pass-through mode
 * @param encryptedBytes of connections that it could not parse
 * @param unlabelledBytes of other replies: blocks whose files it did not find, and the protocol's own messages
 */
public record Traffic(
        long managedBytes, long observedBytes, long passThroughBytes, long encryptedBytes, long unlabelledBytes) {
    public static final Traffic NONE = new Traffic(0, 0, 0, 0, 0);

    public static Traffic of(TrafficCounts wire) {
        return new Traffic(
                wire.getManagedBytes(),
                wire.getObservedBytes(),
                wire.getPassThroughBytes(),
                wire.getEncryptedBytes(),
                wire.getUnlabelledBytes());
    }

    public Traffic plus(Traffic other) {
        return new Traffic(
                managedBytes + other.managedBytes,
                observedBytes + other.observedBytes,
                passThroughBytes + other.passThroughBytes,
                encryptedBytes + other.encryptedBytes,
                unlabelledBytes + other.unlabelledBytes);
    }

    public long totalBytes() {
        return managedBytes + observedBytes + passThroughBytes + encryptedBytes + unlabelledBytes;
    }
}
