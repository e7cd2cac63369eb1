package io.foreflow.common.model;

/**
 * How a fetch's bytes travel.
 *
 * @param label the path label: spine + 1, or {@link #HASHED}
 * @param priority the link class, from 0 (most urgent, and the class of unmarked traffic) to {@link #CLASSES} - 1
 */
public record Steering(Basis basis, int label, int priority) {
    public static final int HASHED = 0;
    public static final int CLASSES = 8;
    public static final Steering DEFAULT = new Steering(Basis.DEFAULT, HASHED, 0);

    /** On whose word. Anything but {@code DEFAULT} needs a live lease. */
    public enum Basis {
        DEFAULT,
        STANDING_PLAN,
        ASSIGNMENT
    }
}
