package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Scalars;

/** What an event does while it lasts. */
public sealed interface Effect {
    Target target();

    /** A link, in both directions, or a disk keeps only this share of its rate. A link with none is down. */
    record Capacity(Target target, double share) implements Effect {}

    /** Traffic that no agent sees takes this share of a link's nominal rate, in both directions. */
    record Background(Target target, double share) implements Effect {}

    /** A process, a group of them or a whole machine fails. */
    record Fault(Kind kind, Target target) implements Effect {
        /** Each is a key of {@link Event}, which describes it. */
        public enum Kind {
            KILL,
            PAUSE,
            ISOLATE,
            MUTE,
            DEAFEN,
            WIPE,
            REWIND,
            TEAR,
            FILL,
            SLOW;

            /** Whether it applies to controllers alone, since only they keep a log or plan. */
            public boolean needsController() {
                return this == WIPE || this == REWIND || this == TEAR || this == FILL || this == SLOW;
            }

            @Override
            public String toString() {
                return Scalars.format(this);
            }
        }
    }
}
