package io.foreflow.controller.planner.jobs;

import io.foreflow.common.settings.Setting;
import io.foreflow.wire.JobRun;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What the operator wants for some jobs. */
public record JobRule(
        @Setting("A job's name or id, or the start of one followed by *.")
        String match,

        @Setting("Only this user's jobs.") Optional<String> user,

        @Setting("Only this queue's jobs. Its path and its short name are alike.")
        Optional<String> queue,

        @Setting("Whose jobs these are, or else `default`. Tenants that have work share the cluster equally.")
        Optional<String> tenant,

        @Setting(value = "Higher goes first among its tenant's jobs. A job with none has 0.", min = -100, max = 100)
        Optional<Integer> priority,

        @Setting(
                "When it should be over: a time of day such as 06:00, or a time such as 20m after its first map output.")
        Optional<Deadline> deadline,

        @Setting(value = "Jobs that it waits for, each as in `match`, beside those that are learnt.", byDefault = "[]")
        List<String> after,

        @Setting("Whether it is part of the night. By default the jobs that recur are, except servers and streams.")
        Optional<Boolean> batch) {

    public static final JobRule DEFAULT = combining(List.of());

    /** What all the rules that match the run want for it. */
    static JobRule of(JobRun run, List<JobRule> rules) {
        return combining(rules.stream().filter(rule -> rule.matches(run)).toList());
    }

    /** The first rule that has a key sets it, and every {@code after} counts. */
    private static JobRule combining(List<JobRule> rules) {
        return rules.size() == 1
                ? rules.get(0)
                : new JobRule(
                        "*",
                        Optional.empty(),
                        Optional.empty(),
                        first(rules, JobRule::tenant),
                        first(rules, JobRule::priority),
                        first(rules, JobRule::deadline),
                        rules.stream().flatMap(rule -> rule.after.stream()).toList(),
                        first(rules, JobRule::batch));
    }

    private static <T> Optional<T> first(List<JobRule> rules, Function<JobRule, Optional<T>> key) {
        return rules.stream().map(key).flatMap(Optional::stream).findFirst();
    }

    JobRule withPriority(int other) {
        return new JobRule(match, user, queue, tenant, Optional.of(other), deadline, after, batch);
    }

    public String tenantOrDefault() {
        return tenant.orElse("default");
    }

    public int priorityOrDefault() {
        return priority.orElse(0);
    }

    /** Up to Hadoop 3.3, YARN lists a queue as its user typed it: research, or root.research. */
    boolean matches(JobRun run) {
        String listed = run.getQueue();
        return JobNames.matches(match, run)
                && user.map(run.getUser()::equals).orElse(true)
                && queue.map(own -> own.equals(listed) || own.endsWith("." + listed) || listed.endsWith("." + own))
                        .orElse(true);
    }
}
