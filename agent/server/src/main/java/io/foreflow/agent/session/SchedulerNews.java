package io.foreflow.agent.session;

import io.foreflow.agent.measure.FetchMeter;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Set;

/** Tells the scheduler, and the meter, what the adapter has seen. */
final class SchedulerNews implements Observer {
    private final Session session;
    private final HostScheduler scheduler;
    private final FetchMeter meter;
    /** All of them, for when the trial changes. */
    private final Set<MapOutput> outputs = new ReferenceLinkedOpenHashSet<>();

    SchedulerNews(Session session, HostScheduler scheduler, FetchMeter meter) {
        this.session = session;
        this.scheduler = scheduler;
        this.meter = meter;
    }

    void trialChanged(Trial before, long nowNanos) {
        for (MapOutput output : outputs) {
            boolean included = session.trial().includes(output.shuffle());
            if (included && !before.includes(output.shuffle())) {
                scheduler.outputWritten(output, session.heard(nowNanos));
            } else if (!included && before.includes(output.shuffle())) {
                scheduler.outputRemoved(output, session.heard(nowNanos));
            }
        }
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        meter.outputWritten(output, nowNanos);
        outputs.add(output);
        if (session.trial().includes(output.shuffle())) {
            scheduler.outputWritten(output, session.heard(nowNanos));
        }
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        meter.outputRemoved(output, nowNanos);
        outputs.remove(output);
        scheduler.outputRemoved(output, session.heard(nowNanos));
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        meter.reducerSeen(shuffle, firstPartition, endPartition, nowNanos);
        if (session.trial().includes(shuffle)) {
            scheduler.reducerSeen(shuffle, firstPartition, endPartition, session.heard(nowNanos));
        }
    }

    @Override
    public void reducerEnded(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        scheduler.reducerEnded(shuffle, firstPartition, endPartition, session.heard(nowNanos));
    }

    @Override
    public void shuffleReadAgain(Shuffle shuffle, long nowNanos) {
        scheduler.shuffleReadAgain(shuffle, session.heard(nowNanos));
    }
}
