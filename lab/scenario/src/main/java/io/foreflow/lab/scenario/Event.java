package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Share;
import io.foreflow.lab.scenario.Effect.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One entry under {@code events}: a time, and one thing that goes wrong. Read the latter through {@link #effect}. */
public record Event(
        @Setting("When it starts.") Duration at,

        @Setting(value = "How long it lasts; to the end if left out.", key = "for")
        Optional<Duration> lasting,

        @Setting("A link such as rack0/spine1, with `capacity` or `background`.")
        Optional<Target> link,

        @Setting("A disk such as rack1/host3/disk0, with `capacity`.")
        Optional<Target> disk,

        @Setting("The share of its rate that the link or disk keeps.")
        Optional<Share> capacity,

        @Setting("The share of the link that traffic unseen by any agent takes.")
        Optional<Share> background,

        @Setting("Kills the target, then starts it again.") Optional<Target> kill,
        @Setting("Freezes the target.") Optional<Target> pause,

        @Setting("Cuts the target off from everything else.")
        Optional<Target> isolate,

        @Setting("Loses what the target sends; it still hears.")
        Optional<Target> mute,

        @Setting("Loses what is sent to the target; it is still heard.")
        Optional<Target> deafen,

        @Setting("Kills a controller, then starts it with an empty disk.")
        Optional<Target> wipe,

        @Setting("Kills a controller, then starts it with an old copy of its disk.")
        Optional<Target> rewind,

        @Setting("Kills a controller, then starts it with the end of its log torn.")
        Optional<Target> tear,

        @Setting("Leaves a controller no room on its disk.") Optional<Target> fill,

        @Setting("Lets a controller run for only a small part of the time.")
        Optional<Target> slow) {

    /** Throws {@link IllegalArgumentException} unless the keys make one effect, which reading a scenario checks. */
    public Effect effect() {
        List<Effect> effects = new ArrayList<>();
        List<Optional<Target>> victims = List.of(kill, pause, isolate, mute, deafen, wipe, rewind, tear, fill, slow);
        for (Fault.Kind kind : Fault.Kind.values()) {
            victims.get(kind.ordinal()).ifPresent(target -> effects.add(fault(kind, target)));
        }
        link.ifPresent(target -> effects.add(onLink(target)));
        disk.ifPresent(target -> effects.add(onDisk(target)));
        require(effects.size() == 1, "an event needs exactly one of link, disk, " + List.of(Fault.Kind.values()));
        require(
                !(effects.get(0) instanceof Fault) || (capacity.isEmpty() && background.isEmpty()),
                "capacity and background go with a link or a disk");
        return effects.get(0);
    }

    /** When it is undone, if it ever is. */
    public Optional<Duration> until() {
        return lasting.map(at::plus);
    }

    private Effect onLink(Target target) {
        require(target.kind() == Target.Kind.LINK, "'" + target + "' is not a link such as rack0/spine1");
        require(capacity.isPresent() != background.isPresent(), "a link takes either capacity or background");
        return capacity.isPresent()
                ? new Effect.Capacity(target, capacity.get().fraction())
                : new Effect.Background(target, background.orElseThrow().fraction());
    }

    private Effect onDisk(Target target) {
        require(target.kind() == Target.Kind.DISK, "'" + target + "' is not a disk such as rack1/host3/disk0");
        require(capacity.isPresent() && background.isEmpty(), "a disk takes capacity, and no background");
        return new Effect.Capacity(target, capacity.orElseThrow().fraction());
    }

    private static Fault fault(Fault.Kind kind, Target target) {
        require(
                target.kind() != Target.Kind.LINK && target.kind() != Target.Kind.DISK,
                kind + " does not apply to a link or a disk; use capacity: 0%");
        require(
                !kind.needsController() || target.kind().isController(),
                kind + " applies only to controllers, and " + target + " is not one");
        return new Fault(kind, target);
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new IllegalArgumentException(complaint);
        }
    }
}
