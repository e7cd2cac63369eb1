package io.foreflow.controller.planner;

import io.foreflow.common.settings.Setting;
import java.time.Duration;
import java.util.Optional;

/** What the operator wants for some jobs. */
public record JobRule(
        @Setting("An application or job id, or the start of one followed by *.")
        String match,

        @Setting(
                value = "Whose jobs these are. Tenants that have work share the cluster equally.",
                byDefault = "default")
        String tenant,

        @Setting(value = "Higher goes first among its tenant's jobs.", byDefault = "0", min = -100, max = 100)
        int priority,

        @Setting("When its shuffles should be over, counted from its first map output.")
        Optional<Duration> deadline) {

    static final JobRule DEFAULT = new JobRule("*", "default", 0, Optional.empty());

    boolean matches(String job) {
        return match.endsWith("*") ? job.startsWith(match.substring(0, match.length() - 1)) : job.equals(match);
    }
}
