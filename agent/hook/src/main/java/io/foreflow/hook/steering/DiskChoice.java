package io.foreflow.hook.steering;

import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The choice of a directory for one new file. It moves as few files as will give each directory its share, and picks by chance,
 * so that JVMs which read the same advice do not all run to one disk. A directory that the agent does not know neither gives files
 * up nor takes any.
 */
public final class DiskChoice {
    private final Candidates candidates;
    private final TrialFiles trials;
    private final Random dice;
    private final int drawn;
    private final long fileBytes;
    private final FreeSpace space;
    private final double margin;
    private final DiskPace[] paces;

    /** The drawn directory, and those to which the file could still go. Only these are compared. */
    private final List<Integer> alternatives = new ArrayList<>();

    /** Worked out only once a file is about to move. */
    private @Nullable FreeSpace inodes;

    DiskChoice(
            DiskShares advice,
            Candidates candidates,
            int drawn,
            long fileBytes,
            double margin,
            TrialFiles trials,
            Random dice) {
        this.dice = dice;
        this.candidates = candidates;
        this.trials = trials;
        this.drawn = drawn;
        paces = new DiskPace[candidates.count()];
        Arrays.setAll(paces, i -> advice.paceOf(candidates.path(i)));
        this.fileBytes = fileBytes;
        space = FreeSpace.inBytes(candidates, i -> speedOf(i) == 0, margin);
        this.margin = margin;
        alternatives.add(drawn);
        for (int i = 0; i < paces.length && paces[drawn] != DiskPace.UNKNOWN && space.canGive(drawn); i++) {
            boolean works = paces[i] != DiskPace.UNKNOWN && speedOf(i) > DiskPace.HUNG.speed;
            if (i != drawn && works && space.canTake(i, fileBytes) && !trials.hasJustRefused(candidates.path(i))) {
                alternatives.add(i);
            }
        }
    }

    /** The directory to draw again for, or the drawn one to leave the framework's pick alone. */
    public int pick() {
        while (true) {
            List<DiskPace> compared = new ArrayList<>();
            alternatives.forEach(directory -> compared.add(paces[directory]));
            double[] shares = DiskPace.sharesAmong(compared);
            double mean = Arrays.stream(shares).average().orElse(0);
            boolean leaves = dice.nextDouble() * mean > shares[0];
            Arrays.setAll(shares, i -> leaves ? Math.max(0, shares[i] - mean) : 0);
            int chosen = alternatives.get(draw(shares));
            if (chosen == drawn || (takesFiles(chosen) && hasRoom(chosen) && candidates.accepts(chosen))) {
                return chosen;
            }
            alternatives.remove((Integer) chosen);
        }
    }

    /** The {@link #pick}, and then the alternatives that are in use, fastest first. Those have not been tried. */
    public List<Integer> inOrder() {
        int picked = pick();
        List<Integer> order = new ArrayList<>(alternatives);
        order.removeIf(directory -> directory == picked || speedOf(directory) < DiskPace.TRICKLE);
        Collections.shuffle(order, dice);
        order.sort(Comparator.comparingDouble(this::speedOf).reversed());
        order.add(0, picked);
        return order;
    }

    public double speedOf(int directory) {
        return paces[directory].speed;
    }

    /** Whether it has just been shown to, and has inodes to lend. A hung or dead one is not tried. */
    public boolean takesFiles(int directory) {
        return speedOf(directory) > DiskPace.HUNG.speed
                && hasInodesToLend(directory)
                && trials.takesFiles(candidates.path(directory));
    }

    private boolean hasInodesToLend(int directory) {
        if (inodes == null) {
            inodes = FreeSpace.inInodes(paces, margin);
            inodes.leaveOutFuller(i -> speedOf(i) < 1 || trials.hasJustRefused(candidates.path(i)));
        }
        return paces[directory] == DiskPace.UNKNOWN || inodes.hasEnoughLeft(directory);
    }

    /** Whether the file leaves it within the margin of the disks that take files. It tries the fuller ones that are sound. */
    public boolean hasRoom(int directory) {
        if (directory == drawn) {
            return true;
        }
        space.leaveOutFuller(i -> speedOf(i) < 1 || !trials.takesFiles(candidates.path(i)));
        return space.canTake(directory, fileBytes);
    }

    /** The first if none has any weight. */
    private int draw(double[] weights) {
        double sum = Arrays.stream(weights).sum();
        double left = dice.nextDouble() * sum;
        int chosen = 0;
        for (int i = 0; i < weights.length && left >= 0; i++) {
            chosen = weights[i] > 0 ? i : chosen;
            left -= weights[i];
        }
        return chosen;
    }
}
