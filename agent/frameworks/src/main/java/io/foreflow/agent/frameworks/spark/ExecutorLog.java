package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.LogTailer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Picks out the lines that matter in one executor's log, whatever pattern surrounds their messages. */
final class ExecutorLog implements LogTailer.Reader {
    private static final Pattern DIRECTORY =
            Pattern.compile("Created local directory at ([^\\x00]*?/blockmgr-[\\w-]+)");
    private static final Pattern EXECUTOR = Pattern.compile("Starting executor ID (\\S+) on host");
    private static final Pattern SHUFFLE = Pattern.compile("Don't have map(/merge)? outputs for shuffle (\\d{1,9}),");
    private static final Pattern TASK = Pattern.compile("(Running|Finished|killed|Exception in) task (\\d{1,9})\\.\\d+"
            + " in stage (\\d{1,9})\\.(\\d{1,9}) \\(TID (\\d{1,18})\\)");

    private final String application;
    private final String container;
    private final Consumer<Listing> listings;
    private final Consumer<TaskLine> tasks;
    private List<String> directories = new ArrayList<>();

    private boolean introduced;

    ExecutorLog(String application, Path log, Consumer<Listing> listings, Consumer<TaskLine> tasks) {
        this.application = application;
        this.container = LogTailer.containerOf(log);
        this.listings = listings;
        this.tasks = tasks;
    }

    @Override
    public void line(String text, boolean old) {
        Matcher found;
        if ((found = find(text, " (TID ", TASK)) != null) {
            if (!old) {
                tasks.accept(task(found));
            }
        } else if ((found = find(text, " outputs for shuffle ", SHUFFLE)) != null) {
            if (!old) {
                tasks.accept(new TaskLine.NeedsShuffle(Integer.parseInt(found.group(2)), found.group(1) != null));
            }
        } else if (text.contains(" non-empty blocks including ")) {
            if (!old) {
                tasks.accept(new TaskLine.Fetches());
            }
        } else if (text.contains("Failed to get block(s) from ") || text.contains("Error occurred while fetching ")) {
            if (!old) {
                tasks.accept(new TaskLine.FetchFailed());
            }
        } else if (text.contains("Code generated in ")) {
            tasks.accept(new TaskLine.RunsSql());
        } else if ((found = find(text, "Created local directory", DIRECTORY)) != null) {
            if (!introduced && directories.size() < Listing.DIRECTORIES_MAX) {
                directories.add(found.group(1));
            }
        } else if ((found = find(text, "Starting executor ID", EXECUTOR)) != null && !introduced) {
            // A log is one executor's, whatever its tasks print later.
            introduced = true;
            Listing.of(
                            new ExecutorId(application, found.group(1)),
                            directories,
                            BlockPaths.DEFAULT_SUBDIRECTORIES,
                            old ? Optional.of(container) : Optional.empty())
                    .ifPresent(listings);
            directories = List.of();
        }
    }

    @Override
    public int keptBytes() {
        return introduced ? 0 : Listing.heapBytes(directories);
    }

    /** Whether it has said whose it is. */
    boolean isIntroduced() {
        return introduced;
    }

    private static TaskLine task(Matcher line) {
        TaskLine.StageId stage = new TaskLine.StageId(Integer.parseInt(line.group(3)), Integer.parseInt(line.group(4)));
        long task = Long.parseLong(line.group(5));
        return line.group(1).equals("Running")
                ? new TaskLine.Started(stage, Integer.parseInt(line.group(2)), task)
                : new TaskLine.Ended(stage, task);
    }

    /** Looks for the plain words first, which is far quicker for the many lines that lack them. */
    private static @Nullable Matcher find(String text, String words, Pattern pattern) {
        if (!text.contains(words)) {
            return null;
        }
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? matcher : null;
    }
}
