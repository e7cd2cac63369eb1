package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.RunLogChange;
import java.util.Optional;

/**
 * An order to forget that has been worked out, and not yet stored.
 *
 * @param runs how many it drops
 * @param refusal why it must not be stored, in words for whoever gave it
 */
public record ForgetOrder(RunLogChange change, long runs, Optional<String> refusal) {}
