package io.foreflow.lab.protocolsim;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;

/** A machine, on which one process after another lives. */
abstract class Node {
    final World world;
    final Timeline time;
    final NodeId id;
    Life life;
    History history;

    Node(World world, NodeId id) {
        this.world = world;
        this.time = world.time;
        this.id = id;
    }

    /** Does nothing if it is running. */
    final void start() {
        if (life == null || !life.isAlive()) {
            life = new Life(time);
            history = world.chronicle.open(id);
            boot();
        }
    }

    /** After a power cut, unlike a kill, nobody is told that its connections are gone. */
    final void kill(boolean powerCut) {
        if (life.isAlive()) {
            life.end();
            died(powerCut);
        }
    }

    abstract void boot();

    abstract void died(boolean powerCut);

    @Override
    public String toString() {
        return id.toString();
    }
}
