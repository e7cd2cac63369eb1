package io.foreflow.cli;

import static io.foreflow.cli.ClockTimes.moment;
import static io.foreflow.cli.ClockTimes.span;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.Json;
import io.foreflow.common.JsonOption;
import io.foreflow.controller.planner.jobs.PriorityChange;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow priority}. */
@Command(name = "priority", description = "Put a running job's fetches first, and say what that is likely to change.")
final class PriorityCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "JOB",
            description = "The id or name of one queued or running job. A final * matches any ending.")
    private String job = "";

    @Option(
            names = "--to",
            paramLabel = "PRIORITY",
            description =
                    "A number from -100 to 100, or 'rules' to undo the command. Default: 'first', above its tenant's other jobs.")
    private String to = "first";

    @Option(names = "--dry-run", description = "Only say what it is likely to change.")
    private boolean isDryRun;

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(names = "--token", paramLabel = "FILE", description = "Without TLS, the leader's admin_token file.")
    private @Nullable Path token;

    @Mixin
    private LeaderOptions leader;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String query = "?job=" + URLEncoder.encode(job, UTF_8) + "&to=" + URLEncoder.encode(to, UTF_8);
        TypeReference<PriorityChange> type = new TypeReference<>() {};
        PriorityChange change = isDryRun
                ? leader.get("/api/jobs/what-if" + query, type)
                : Json.readAnswer(leader.post("/api/jobs/priority" + query, Optional.ofNullable(token)), type);
        if (!json.printIfWanted(change)) {
            System.out.println(tell(change, isDryRun));
        }
        return 0;
    }

    static String tell(PriorityChange change, boolean isDryRun) {
        List<String> lines = new ArrayList<>();
        lines.add("%s %s priority %d until it ends, which is above that of %d other job(s)."
                .formatted(
                        change.name().isEmpty() ? change.id() : change.name() + " (" + change.id() + ")",
                        isDryRun ? "would have" : "has",
                        change.priority(),
                        change.passed()));
        if (change.notPassed() > 0) {
            lines.add(change.notPassed()
                    + " job(s) have the same priority or a higher one, so the forecast counts on no gain.");
        }
        if (change.ofOtherTenants() > 0) {
            lines.add(change.ofOtherTenants()
                    + " job(s) of other tenants keep their share, so it may gain less than forecast.");
        }
        if (change.before().jobEndMillis() == 0) {
            lines.add("Earlier nights do not have this job, so there is no forecast of what that changes.");
            return String.join("\n", lines);
        }
        lines.add("It is expected to end at "
                + moved(change.before().jobEndMillis(), change.after().jobEndMillis()));
        lines.add("The night is expected to end at "
                + moved(change.before().nightEndMillis(), change.after().nightEndMillis()));
        if (change.othersLoseMaxSeconds() > 0) {
            lines.add("Jobs that fetch meanwhile may lose up to " + span(change.othersLoseMaxSeconds())
                    + ", which the forecast leaves out.");
        } else if (change.notPassed() == 0 && change.before().equals(change.after())) {
            lines.add(
                    "It goes first already, or is not known to wait for other jobs' fetches. A priority gives it no task slots.");
        }
        change.after().atRisk().forEach(name -> lines.add("AT RISK: " + name));
        return String.join("\n", lines);
    }

    private static String moved(long beforeMillis, long afterMillis) {
        double gainSeconds = (beforeMillis - afterMillis) / 1e3;
        return moment(afterMillis)
                + (Math.abs(gainSeconds) < 1
                        ? ", as before."
                        : ", " + span(Math.abs(gainSeconds)) + (gainSeconds > 0 ? " sooner at best." : " later."));
    }
}
