package io.foreflow.common.plan;

import io.foreflow.wire.Destinations;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Transfers;

/** What an agent tells the controller. No call blocks or fails, whether or not a controller is there. */
public interface Reports {
    /** The destination of a block whose reducer is not known yet. */
    int UNBOUND = 0xffff;

    /** Batches are dense and numbered from 0 without gaps. Each is offered until it is acknowledged or has ended. */
    void announce(Transfers transfers);

    /** Once for each block that was announced as {@link #UNBOUND}. It costs no message if the log has its reducer. */
    void bind(Destinations destinations);

    void ended(Endings endings);

    /** Dropped if no leader is listening; {@link Guidance#resumed} asks for it again. */
    void observed(Observation observation);
}
