package io.foreflow.lab.report;

import io.foreflow.common.settings.Size;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.report.RunReport.Loads;
import io.foreflow.lab.scenario.Effect;
import io.foreflow.lab.scenario.Event;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Target;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Shows how far each policy avoided the disks that a scenario slows. The figures are from the disks' own meters. */
public record SlowDiskReads(Scenario scenario, Rounds rounds) {
    /** One table for each such disk. */
    public String tables() {
        return scenario.events().stream()
                .map(Event::effect)
                .filter(effect -> effect.target().kind() == Target.Kind.DISK)
                .distinct()
                .map(effect -> tableOf((Effect.Capacity) effect))
                .collect(Collectors.joining());
    }

    private String tableOf(Effect.Capacity slowed) {
        List<RunReport> runs = rounds.typical();
        StringBuilder table = new StringBuilder(String.format(
                Locale.ROOT,
                "%nThe scenario slows the disk %s to %.0f%% of its speed. What was read from it during each job:%n%n%-16s",
                slowed.target(),
                100 * slowed.share(),
                "job"));
        runs.forEach(run -> table.append("%16s".formatted(run.policy())));
        IntStream.range(0, runs.get(0).jobs().size()).forEach(job -> {
            table.append("%n%-16s".formatted(runs.get(0).jobs().get(job).name()));
            for (RunReport run : runs) {
                table.append("%16s"
                        .formatted(readFrom(
                                        slowed.target(), run.loads(), run.jobs().get(job))
                                .rounded()));
            }
        });
        return table.append('\n').toString();
    }

    /** A step that two jobs share goes to the earlier one, since a job begins with maps, which read no shuffle. */
    private Size readFrom(Target disk, Loads loads, JobSpan job) {
        double stepS = loads.stepS();
        double fullSteps = loads.parts().stream()
                .filter(load -> load.part().target(scenario.cluster()).equals(disk))
                .flatMapToDouble(load -> IntStream.range(
                                (int) Math.ceil(job.startS() / stepS),
                                Math.min(load.shares().length, (int) Math.ceil(job.endS() / stepS)))
                        .mapToDouble(step -> load.shares()[step]))
                .sum();
        return new Size(
                Math.round(fullSteps * stepS * scenario.cluster().disk().rate().bytesPerSecond()));
    }
}
