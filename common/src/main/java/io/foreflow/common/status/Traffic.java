package io.foreflow.common.status;

import io.foreflow.wire.TrafficCounts;

/**
 * Bytes that went to reducers, by what agents could do about them.
 *
 * @param managedBytes of fetches that an active agent scheduled
 * @param observedBytes of fetches that it only timed, because it was not active
 * @param passThroughBytes of fetches that it only counted, in pass-through mode or outside a trial
 * @param encryptedBytes of connections that the proxy of 0.2.0 could not parse, in the accounts that it saved
 * @param unlabelledBytes of blocks whose files it did not find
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
