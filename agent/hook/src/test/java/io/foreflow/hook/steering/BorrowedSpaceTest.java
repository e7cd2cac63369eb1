package io.foreflow.hook.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.DiskPace;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Fills a host and its unsteered twin until the twin reaches the site's limit. Each seed draws the disks' number, sizes,
 * fullness and states, the limit, the files' sizes, how many begin together, and what the agent does. The hook's own dice are
 * seeded too, so that a failure can be played again.
 */
class BorrowedSpaceTest {
    private static final long TB = 1_000_000_000_000L;

    @Test
    void steeringCostsNoMoreSpaceThanItsMarginAndMovesNoFileToADiskThatRefusesIt() {
        playSeeds(2000);
    }

    @Tag("long")
    @Test
    void steeringKeepsItsMarginOnAHundredThousandHosts() {
        playSeeds(100_000);
    }

    @Test
    void steeringKeepsItsMarginWhateverTheHooksDiceSay() {
        IntStream.range(0, 3000).forEach(hooksSeed -> new Twins(775, hooksSeed).play());
    }

    private static void playSeeds(int seeds) {
        long steered = IntStream.range(0, seeds)
                .filter(seed -> new Twins(seed, seed).play() > 0)
                .count();

        assertThat(steered).as("hosts on which files were moved").isGreaterThan(seeds / 3);
    }

    private static final class Twins {
        private final int seed;
        private final Random random;
        private final ModelDisks host;
        private final long[] stock;
        private final int[] working;

        /** The part of each disk that must stay free. */
        private final double limit;

        private boolean hasAgent;
        private int moved;

        /** The most that one wave has moved to one disk. Its choices do not see each other's bytes. */
        private long movedTogetherBytes;

        Twins(int seed, long hooksSeed) {
            this.seed = seed;
            // Neighbouring seeds give nearly the same first number.
            random = new Random(new Random(seed).nextLong());
            int doublings = random.nextBoolean() ? 1 : 3;
            long[] sizes = random.ints(2 + random.nextInt(11), 0, doublings)
                    .mapToLong(n -> TB << n)
                    .toArray();
            double part = random.nextDouble(0.2, 1);
            double spread = List.of(0.0, 0.03, 0.5).get(random.nextInt(3));
            stock = IntStream.range(0, sizes.length)
                    .mapToLong(disk -> (long) ((double) sizes[disk] * part * (1 - spread * random.nextDouble())))
                    .toArray();
            host = new ModelDisks(sizes, stock.clone());
            host.dice = new Random(hooksSeed);
            host.margin = random.nextBoolean() ? DiskChooser.TASKS_MARGIN : DiskChooser.VOLUMES_MARGIN;
            limit = List.of(0.0, 0.02, 0.1, 0.1, 0.3, 0.5).get(random.nextInt(6));
            if (random.nextInt(3) == 0) {
                host.refusing.add(random.nextInt(sizes.length));
            }
            working = IntStream.range(0, sizes.length)
                    .filter(disk -> !host.refusing.contains(disk))
                    .toArray();
        }

        /** Returns how many files were moved. */
        int play() {
            long largestBytes = TB / (20L << random.nextInt(6));
            int together = 1 + random.nextInt(3);
            for (int wave = 0; leastRoom(stock, 0) >= 0; wave++) {
                assertThat(leastRoom(host.free, host.margin) + (double) movedTogetherBytes)
                        .as("seed %d, wave %d", seed, wave)
                        .isGreaterThanOrEqualTo(leastRoom(stock, 0));
                if (wave == 0 || random.nextInt(30) == 0) {
                    changeAdvice();
                }
                writeWave(1 + random.nextLong(largestBytes), together);
            }
            return moved;
        }

        /** The agent may be dead, and its advice may be wrong or leave disks out. */
        private void changeAdvice() {
            hasAgent = random.nextInt(5) > 0;
            for (int disk = 0; disk < host.count(); disk++) {
                host.advise(
                        disk,
                        switch (random.nextInt(8)) {
                            case 0 -> DiskPace.AVOIDED;
                            case 1 -> host.refusing.contains(disk) ? DiskPace.DEAD : DiskPace.HUNG;
                            case 2 -> new DiskPace(random.nextDouble(DiskPace.TRICKLE, 1), random.nextInt(2000));
                            case 3 -> new DiskPace(1, 60 + random.nextInt(2000));
                            default -> new DiskPace(1, 60);
                        });
            }
            if (random.nextInt(10) == 0) {
                host.paces.remove(host.path(random.nextInt(host.count())));
            }
        }

        /** The framework draws each disk equally often. A third of the waves cannot be steered, as persisted data cannot. */
        private void writeWave(long fileBytes, int rounds) {
            boolean isSteered = hasAgent && random.nextInt(3) > 0;
            long knownBytes = random.nextBoolean() ? fileBytes : 0;
            int[] chosen = IntStream.range(0, rounds * host.count())
                    .map(file -> file % host.count())
                    .map(drawn -> isSteered ? host.consider(drawn, knownBytes).pick() : drawn)
                    .toArray();
            long[] movedBytes = new long[host.count()];
            for (int file = 0; file < chosen.length; file++) {
                int drawn = file % host.count();
                if (chosen[file] != drawn) {
                    assertThat(host.refusing).as("seed %d", seed).doesNotContain(chosen[file]);
                    moved++;
                    movedBytes[chosen[file]] += fileBytes;
                    movedTogetherBytes = Math.max(movedTogetherBytes, movedBytes[chosen[file]]);
                }
                write(stock, drawn, fileBytes);
                write(host.free, chosen[file], fileBytes);
            }
        }

        /** What a disk refuses is written again, unsteered, and so is spread over the others. */
        private void write(long[] free, int disk, long bytes) {
            if (host.refusing.contains(disk)) {
                IntStream.of(working).forEach(other -> free[other] -= bytes / working.length);
            } else {
                free[disk] -= bytes;
            }
        }

        /** Before the limit, on the disk that has least, if each were larger by this part. */
        private double leastRoom(long[] free, double part) {
            return IntStream.of(working)
                    .mapToDouble(disk -> (double) free[disk] - (limit - part) * (double) host.sizes[disk])
                    .min()
                    .orElseThrow();
        }
    }
}
