package io.foreflow.lab.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import io.foreflow.common.status.Page;
import io.foreflow.lab.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes {@code report.json} and {@code report.html}. */
public final class ReportFiles {
    private static final String JSON = "report.json";
    private static final String PAGE = "report.html";

    /** What the page shows of a run beyond its figures. */
    private record Details(
            boolean succeeded,
            boolean slowed,
            double stepS,
            List<HeatRow> links,
            List<HeatRow> hostLinks,
            List<HeatRow> disks,
            Diagnosis.@Nullable Findings findings) {
        static Details of(RunReport run, Optional<Scenario> scenario, Optional<Diagnosis> diagnosis) {
            List<Strain> strains = Strain.of(run.loads(), scenario);
            return new Details(
                    run.succeeded(),
                    run.wasSlowed(),
                    run.loads().stepS(),
                    HeatRow.of(strains, Part.Kind.UPLINK),
                    HeatRow.of(strains, Part.Kind.HOST_LINK),
                    HeatRow.of(strains, Part.Kind.DISK),
                    diagnosis.map(it -> it.of(run, strains)).orElse(null));
        }
    }

    private ReportFiles() {}

    /** Call before a long run. It removes an earlier run's report, which would pass for this one's if this broke off. */
    public static Path begin(Path directory) {
        Path json = prepare(directory).resolve(JSON);
        Path page = directory.resolve(PAGE);
        try {
            boolean ourPage = holds(page, "<title>Foreflow</title>");
            if ((Files.exists(page) && !ourPage)
                    || (Files.exists(json) && !ourPage && !holds(json, "\"makespan_s\""))) {
                throw new BadInputException("--out: " + (Files.exists(page) ? page : json)
                        + " is not from an earlier run; move it away, or name another directory");
            }
            Files.deleteIfExists(json);
            Files.deleteIfExists(page);
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot replace the report in " + directory, e);
        }
        return directory;
    }

    /** The same for the run's folders, which it empties. It removes nothing if it would have to remove a user's file. */
    public static void begin(Path directory, List<OutputFolder> folders) throws IOException {
        folders.forEach(OutputFolder::requireOurs);
        begin(directory);
        for (OutputFolder folder : folders) {
            folder.replaceWith(List.of());
        }
    }

    private static boolean holds(Path file, String text) throws IOException {
        return Files.exists(file)
                && Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
    }

    /** Refuses a directory that cannot be written. */
    public static Path prepare(Path directory) {
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot make the directory " + directory, e);
        }
        if (!Files.isWritable(directory)) {
            throw new BadInputException("the directory " + directory + " is not writable");
        }
        return directory;
    }

    /** The policies of one workload, side by side. */
    public static void writeRuns(Path directory, String title, Optional<Scenario> scenario, List<RunReport> runs) {
        Rounds rounds = new Rounds(runs);
        List<RunReport> typical = rounds.typical();
        Map<String, Object> json = new LinkedHashMap<>();
        json.put("runs", typical.stream().map(ReportFiles::figures).toList());
        if (rounds.isRepeated()) {
            json.put("job_times", rounds.jobTimes());
            json.put("all_runs", runs.stream().map(ReportFiles::figures).toList());
        }
        Map<String, Object> page = new LinkedHashMap<>(json);
        page.put("title", title);
        page.put("rows_max", HeatRow.ROWS_MAX);
        Optional<Diagnosis> diagnosis =
                scenario.map(night -> new Diagnosis(night, typical.get(0).boundS() != null));
        page.put("floors", diagnosis.map(Diagnosis::floors).orElse(List.of()));
        page.put("events", diagnosis.map(Diagnosis::events).orElse(List.of()));
        page.put(
                "details",
                typical.stream()
                        .map(run -> Details.of(run, scenario, diagnosis))
                        .toList());
        write(directory, json, page);
    }

    /** A benchmark's figures: any record or map that Jackson can write. */
    public static void writeFigures(Path directory, String title, Object figures) {
        write(directory, figures, Map.of("title", title, "figures", figures));
    }

    private static void write(Path directory, Object json, Object pageData) {
        try {
            Json.MAPPER
                    .writerWithDefaultPrettyPrinter()
                    .writeValue(prepare(directory).resolve(JSON).toFile(), json);
            Files.writeString(directory.resolve(PAGE), Page.render(ReportFiles.class, "report.js", pageData));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ObjectNode figures(RunReport run) {
        ObjectNode node = Json.MAPPER
                .createObjectNode()
                .put("policy", run.policy())
                .put("makespan_s", run.makespanS())
                .put("bound_s", run.boundS())
                .put("job_mean_s", run.jobMeanS())
                .put("job_p95_s", run.jobP95S())
                .put("jobs_failed", run.jobsFailed());
        for (Object part : List.of(run.delivery(), run.prediction(), run.placement(), run.counts())) {
            node.setAll(Json.MAPPER.<ObjectNode>valueToTree(part));
        }
        return node.putPOJO("violations", run.violations())
                .put("emulation_valid", run.emulationValid())
                .putPOJO("jobs", run.jobs());
    }
}
