import io.foreflow.core.settings.SettingsFile;
import io.foreflow.core.settings.Size;
import io.foreflow.report.RunReport;
import io.foreflow.scenario.Policy;
import io.foreflow.scenario.Scenario;
import io.foreflow.scheduler.SchedulerSettings;
import io.foreflow.sim.Simulation;
import io.foreflow.sim.policy.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Simulates one night at many block sizes and memories, prints a table and draws it. See README.md. */
public final class Sweep {
    private static final List<String> BLOCKS =
            List.of("10kB", "30kB", "100kB", "300kB", "1MB", "2MB", "4MB", "10MB", "100MB");
    private static final List<String> MEMORIES = List.of("64MB", "256MB", "1GB", "4GB");
    private static final List<String> FIXED_LENGTHS = List.of("128kB", "512kB", "2MB", "8MB");
    private static final int MAPS = 240;
    private static final int REDUCERS = 192;

    private static final int PANEL_WIDTH = 250;
    private static final int TOP = 60;
    private static final int BOTTOM = 300;
    private static final double GAIN_MIN = 0.8;
    private static final double GAIN_MAX = 16;

    private record Point(String block, String memory, RunReport off, RunReport on, RunReport fixed) {
        double gain(RunReport run) {
            return off.makespanS() / run.makespanS();
        }
    }

    public static void main(String[] args) throws IOException {
        List<Point> points = MEMORIES.stream()
                .flatMap(memory -> BLOCKS.stream().map(block -> List.of(block, memory)))
                .toList()
                .parallelStream()
                .map(pair -> measure(pair.get(0), pair.get(1)))
                .toList();
        System.out.println("| Memory | Block | Off, s | On, s | Gain | Unused | Best fixed, s | Its unused |");
        System.out.println("|---|---|---|---|---|---|---|---|");
        for (Point p : points) {
            System.out.println(text(
                    "| %s | %s | %.1f | %.1f | %.2f | %.0f%% | %.1f | %.0f%% |",
                    p.memory, p.block, p.off.makespanS(), p.on.makespanS(), p.gain(p.on), unusedPercent(p.on),
                    p.fixed.makespanS(), unusedPercent(p.fixed)));
        }
        Files.writeString(Path.of(args[0]), plot(points));
    }

    private static Point measure(String block, String memory) {
        Scenario scenario = SettingsFile.parse(
                text("""
                cluster: {racks: 3, hosts_per_rack: 4, map_slots: 40, agent_memory: %s}
                jobs:
                  - {name: job, maps: %d, reducers: %d, shuffle: %dB, map_time: 1s, reduce_time: 1s,
                     partition_skew: 0.3, map_skew: 0.2, count: 2, every: 1s}
                """, memory, MAPS, REDUCERS, Size.parse(block).bytes() * MAPS * REDUCERS),
                Scenario.class);
        RunReport fixed = FIXED_LENGTHS.stream()
                .map(length -> run(scenario, size -> SettingsFile.parse(
                        text("{memory: %s, streams_per_disk: 4, announce: nothing, alone: plain, fixed_read_ahead: %s}",
                                size, length),
                        SchedulerSettings.class)))
                .min(Comparator.comparingDouble(RunReport::makespanS))
                .orElseThrow();
        return new Point(
                block,
                memory,
                run(scenario, size -> SchedulerSettings.foreflow(size).withReadAhead(false)),
                run(scenario, SchedulerSettings::foreflow),
                fixed);
    }

    private static RunReport run(Scenario scenario, Function<Size, SchedulerSettings> settings) {
        Tuning tuning = new Tuning(Tuning.DEFAULT.controllerLatency(), Tuning.DEFAULT.planner(), settings);
        RunReport report = new Simulation(scenario, Policy.FOREFLOW, tuning).run(1);
        if (!report.succeeded()) {
            throw new IllegalStateException("a night failed: " + scenario);
        }
        return report;
    }

    private static double unusedPercent(RunReport run) {
        return 100 * run.counts().get("read_ahead_unused_bytes").doubleValue() / run.delivery().bytesExpected();
    }

    private static String plot(List<Point> points) {
        StringBuilder svg = new StringBuilder(text("""
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d 350" font-family="sans-serif" font-size="12">
                <rect width="100%%" height="100%%" fill="white"/>
                <text x="50" y="22" font-size="14">Times faster than with read-ahead off:
                <tspan fill="#0b62a4" font-weight="bold">predictive</tspan>, and
                <tspan fill="#c8641b" font-weight="bold">the best fixed length with an LRU cache</tspan></text>
                <text x="%d" y="342" text-anchor="middle">mean block size</text>
                """, 50 + PANEL_WIDTH * MEMORIES.size(), 35 + PANEL_WIDTH * MEMORIES.size() / 2));
        for (int panel = 0; panel < MEMORIES.size(); panel++) {
            String memory = MEMORIES.get(panel);
            int left = 50 + panel * PANEL_WIDTH;
            svg.append(text("<text x=\"%d\" y=\"%d\">%s of memory</text>%n", left, TOP - 10, memory));
            for (int gain = 1; gain <= GAIN_MAX; gain *= 2) {
                svg.append(text("<path d=\"M%d %.1fh210\" stroke=\"#ddd\"/>%n", left, y(gain)));
                svg.append(text("<text x=\"%d\" y=\"%.1f\" text-anchor=\"end\">%d</text>%n", left - 5, y(gain) + 4, gain));
            }
            for (String block : List.of("10kB", "100kB", "1MB", "10MB", "100MB")) {
                svg.append(text("<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%s</text>%n",
                        left + x(block), BOTTOM + 18, block));
            }
            List<Point> row = points.stream().filter(point -> point.memory.equals(memory)).toList();
            svg.append(line(row, left, "#c8641b", point -> point.gain(point.fixed)));
            svg.append(line(row, left, "#0b62a4", point -> point.gain(point.on)));
        }
        return svg.append("</svg>\n").toString();
    }

    private static String line(List<Point> row, int left, String colour, ToDoubleFunction<Point> gain) {
        Stream<String> corners =
                row.stream().map(point -> text("%.1f,%.1f", left + x(point.block), y(gain.applyAsDouble(point))));
        return text("<polyline fill=\"none\" stroke=\"%s\" stroke-width=\"2\" points=\"%s\"/>%n",
                colour, corners.collect(Collectors.joining(" ")));
    }

    private static double x(String block) {
        return 5 + 50 * (Math.log10(Size.parse(block).bytes()) - 4);
    }

    private static double y(double gain) {
        return BOTTOM - (BOTTOM - TOP) * Math.log(gain / GAIN_MIN) / Math.log(GAIN_MAX / GAIN_MIN);
    }

    private static String text(String form, Object... values) {
        return String.format(Locale.ROOT, form, values);
    }
}
