package io.foreflow.lab.harness.faults;

import io.foreflow.lab.emulator.admin.FabricAdmin;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Effect;
import io.foreflow.lab.scenario.Target;
import java.util.ArrayList;
import java.util.List;

/** The link and disk events in force. Where they overlap, capacities multiply and backgrounds add. */
public final class HardwareFaults {
    private final FabricAdmin fabric;
    private final Cluster hardware;
    private final List<Effect> inForce = new ArrayList<>();

    public HardwareFaults(FabricAdmin fabric, Cluster hardware) {
        this.fabric = fabric;
        this.hardware = hardware;
    }

    /** Returns what undoes it. */
    public synchronized Runnable impose(Effect effect) {
        inForce.add(effect);
        publish(effect.target());
        return () -> lift(effect);
    }

    private synchronized void lift(Effect effect) {
        inForce.remove(effect);
        publish(effect.target());
    }

    private void publish(Target target) {
        double capacity = 1;
        double background = 0;
        for (Effect effect : inForce) {
            if (effect instanceof Effect.Capacity kept && kept.target().equals(target)) {
                capacity *= kept.share();
            } else if (effect instanceof Effect.Background taken
                    && taken.target().equals(target)) {
                background += taken.share();
            }
        }
        if (target.kind() == Target.Kind.LINK) {
            fabric.setLink(target.rack(), target.index(), capacity, Math.min(1, background));
        } else {
            fabric.setDisk(target.host(hardware), target.disk(), capacity);
        }
    }
}
