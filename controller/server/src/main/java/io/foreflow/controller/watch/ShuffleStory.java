package io.foreflow.controller.watch;

import java.util.List;

/**
 * What agents measured of one shuffle, and the same in words.
 *
 * @param name the application's id, a slash, and the shuffle's number
 * @param application the name that people know it by, or empty
 * @param tenant empty once the shuffle has left the plan
 * @param place its place in the plan's order from 1, or 0 if it has none
 * @param partial whether some hosts' measurements may be missing
 * @param summary its state, in a few words
 * @param explanation whole sentences, which {@code foreflow explain} prints
 */
public record ShuffleStory(
        String name,
        String application,
        String tenant,
        int place,
        State state,
        Measured measured,
        boolean partial,
        String summary,
        List<String> explanation) {

    /** How far a shuffle has come, as far as agents can see. */
    public enum State {
        /** A fetch is open, or has just ended. */
        FETCHING,
        /** It has map output, and there is no sign of a reducer. */
        NOT_STARTED,
        /** Reducers have only just started, and may not have asked yet. */
        STARTING,
        /** It has been read without an agent seeing a fetch of it. */
        NOT_MANAGED,
        /** Some has been fetched, and nothing is open. It may be over. */
        IDLE,
        /** Its files are gone. */
        FINISHED
    }
}
