package io.foreflow.agent.disks;

import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.common.status.DiskState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Plays a trace of experiments/slow-or-busy to a {@link DiskJudge}. The recorder probes all the time, and the judge is given only those
 * probes that began after it had asked for one. With files as arguments, it prints how each fault was judged.
 */
final class Replay {
    /** A stretch between two changes of the disk. Its fault is "none" while the disk is sound. */
    static final class Stretch {
        final String fault;
        final double fromS;
        double lastedS;

        /** From its beginning to the first look that blamed the disk, and to the first that did not. */
        double namedAfterS = Double.POSITIVE_INFINITY;

        double clearedAfterS = Double.POSITIVE_INFINITY;

        /** How often the disk was blamed after a look that had not. */
        int alarms;

        int probes;

        Stretch(String fault, double fromS) {
            this.fault = fault;
            this.fromS = fromS;
        }
    }

    private final DiskJudge judge = new DiskJudge(DeviceCounts.NONE, DiskCost.USUAL_SEEK_BYTES, 0);
    private final List<Stretch> stretches = new ArrayList<>(List.of(new Stretch("none", 0)));
    private final long[] totals = new long[7];
    private double askedS = Double.POSITIVE_INFINITY;
    private DiskState state = DiskState.SOUND;

    static List<Stretch> of(Path trace) throws IOException {
        Replay replay = new Replay();
        Files.readAllLines(trace).forEach(line -> replay.take(line.split(" ", -1)));
        return replay.stretches;
    }

    public static void main(String[] traces) throws IOException {
        for (String trace : traces) {
            for (Stretch each : of(Path.of(trace))) {
                System.out.printf(
                        Locale.ROOT,
                        "%s %s from %.0f for %.0f named %.1f cleared %.1f alarms %d probes %d%n",
                        trace,
                        each.fault,
                        each.fromS,
                        each.lastedS,
                        each.namedAfterS,
                        each.clearedAfterS,
                        each.alarms,
                        each.probes);
            }
        }
    }

    private void take(String[] words) {
        double nowS = Double.parseDouble(words[0]);
        long nowNanos = (long) (nowS * 1e9);
        Stretch stretch = stretches.get(stretches.size() - 1);
        stretch.lastedS = nowS - stretch.fromS;
        if (words[1].equals("fault")) {
            stretches.add(new Stretch(words[2], nowS));
        } else if (words[1].equals("counts")) {
            judge.look(add(words, totals), nowNanos);
            note(stretch, judge.state(nowNanos));
            askedS = judge.wantsProbe(nowNanos) ? Math.min(askedS, nowS) : askedS;
        } else if (words[1].equals("probe") && nowS - Double.parseDouble(words[2]) >= askedS) {
            long bytes = Long.parseLong(words[3]) << 10;
            judge.probed(
                    bytes == 0
                            ? RateProbe.Unmeasured.SPOILT
                            : new RateProbe.Measured(bytes, Double.parseDouble(words[4]) / 1e3),
                    nowNanos);
            stretch.probes++;
            askedS = judge.wantsProbe(nowNanos) ? nowS : Double.POSITIVE_INFINITY;
        }
    }

    /** Adds a line of counts to the totals. */
    static DeviceCounts add(String[] words, long[] totals) {
        for (int i = 0; i < totals.length; i++) {
            totals[i] += Long.parseLong(words[2 + i]);
        }
        return new DeviceCounts(
                totals[0],
                totals[1] << 10,
                totals[2],
                totals[3],
                totals[4] << 10,
                totals[5],
                0,
                totals[6],
                Long.parseLong(words[9]));
    }

    private void note(Stretch stretch, DiskState next) {
        if (next.isFault()) {
            stretch.namedAfterS = Math.min(stretch.namedAfterS, stretch.lastedS);
            stretch.alarms += state.isFault() ? 0 : 1;
        } else {
            stretch.clearedAfterS = Math.min(stretch.clearedAfterS, stretch.lastedS);
        }
        state = next;
    }
}
