package io.foreflow.common.status;

import io.foreflow.wire.DiskVerdict;

/** An agent's verdict on a disk, from the best to the worst. */
public enum DiskState {
    /** It has done too little since its agent started, Linux does not count its requests, or its agent is of 0.3.1. */
    UNKNOWN,
    SOUND,
    SLOW,
    /** It has requests, and has finished none for a long time. */
    HUNG,
    /** It is gone or offline, or its reads fail. */
    DEAD;

    private static final String PREFIX = "DISK_";

    public boolean isFault() {
        return this != UNKNOWN && this != SOUND;
    }

    /** Such as "at about 25% of a sound disk's speed". */
    public String describe(double speedShare) {
        return switch (this) {
            case UNKNOWN -> "not measured";
            case SOUND -> "sound";
            case SLOW -> "at about " + Math.max(1, Math.round(100 * speedShare)) + "% of a sound disk's speed";
            case HUNG -> "hung";
            case DEAD -> "dead";
        };
    }

    /** How all messages name a disk, as in "/data/3 (sdc)". */
    public static String nameOf(String path, String device) {
        return path.isEmpty() || device.isEmpty() ? path + device : path + " (" + device + ")";
    }

    public static DiskState of(DiskVerdict wire) {
        return wire == DiskVerdict.UNRECOGNIZED ? UNKNOWN : valueOf(wire.name().substring(PREFIX.length()));
    }

    public DiskVerdict toWire() {
        return DiskVerdict.valueOf(PREFIX + name());
    }
}
