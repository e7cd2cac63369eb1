package io.foreflow.agent.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.agent.conf.HookOption;
import io.foreflow.hook.protocol.TaskHooks;
import java.util.regex.Pattern;

/** Checks that tasks get the hook that chooses disks for their map outputs and spills. */
final class TaskChecks {
    private static final Pattern STEERS =
            Pattern.compile(Pattern.quote("-D" + TaskHooks.PROPERTY + "=true") + "|--steer-tasks");

    private TaskChecks() {}

    /** @param status what the running agent says, or a missing node */
    static void run(FrameworkConf conf, int disks, JsonNode status, Findings findings) {
        boolean isSteering = status.at("/hook/steers_tasks").asBoolean();
        if (steers(conf.launcherOptions()) && status.path("hooks").asInt() > 0 && !isSteering) {
            findings.warn(
                    "the running worker or NodeManager does not give tasks the hook, though its settings say so",
                    "run install again with --steer-tasks, and restart that server if it has the hook of 0.3.1");
        } else if (steers(conf.launcherOptions()) || steers(conf.executorOptions())) {
            findings.ok("the framework's settings give tasks the hook, which chooses disks for their files");
        } else if (isSteering) {
            findings.ok("the running worker or NodeManager gives tasks the hook, which chooses disks for their files");
        } else if (disks > 1) {
            findings.note(
                    "tasks get no hook, so their map outputs and spills cannot avoid a slow or busy disk",
                    "run install again with --steer-tasks, or see docs/hook.md");
        }
        status.at("/hook/unsteered_tasks")
                .forEach(why -> findings.note(
                        "some tasks' disks are not chosen: " + why.asText(), "see docs/hook.md for what is steered"));
    }

    private static boolean steers(String options) {
        return HookOption.isIn(options) && STEERS.matcher(options).find();
    }
}
