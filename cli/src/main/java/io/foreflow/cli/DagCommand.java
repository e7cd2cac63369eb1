package io.foreflow.cli;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.JsonOption;
import io.foreflow.controller.planner.jobs.ScheduledTask;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code foreflow dag}. */
@Command(name = "dag", description = "Show the tasks and their order, as schedulers' OpenLineage events give them.")
final class DagCommand implements Callable<Integer> {
    private static final String ROW = "%-8s %8s %9s  %s%n";

    @Mixin
    private JsonOption json = new JsonOption();

    @Mixin
    private LeaderOptions leader;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<ScheduledTask> tasks = leader.get("/api/dag", new TypeReference<>() {});
        if (!json.printIfWanted(tasks)) {
            System.out.print(tell(tasks));
        }
        return 0;
    }

    static String tell(List<ScheduledTask> tasks) {
        if (tasks.isEmpty()) {
            return "No event has given the leader an order among tasks. See docs/openlineage.md.\n";
        }
        boolean hasOneNamespace =
                tasks.stream().map(ScheduledTask::namespace).distinct().count() == 1;
        StringBuilder text = new StringBuilder(String.format(ROW, "state", "took", "holds up", "task"));
        for (ScheduledTask task : tasks) {
            text.append(String.format(
                    ROW,
                    task.state(),
                    task.seconds() > 0 ? ClockTimes.span(task.seconds()) : "-",
                    task.secondsAfter() > 0 ? ClockTimes.span(task.secondsAfter()) : "-",
                    task.name()
                            + (hasOneNamespace ? "" : " (" + task.namespace() + ")")
                            + (task.after().isEmpty() ? "" : ", after " + String.join(", ", task.after()))
                            + (task.applications().isEmpty()
                                    ? ""
                                    : "; runs " + String.join(", ", task.applications()))));
        }
        return text.toString();
    }
}
