package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.Directories;
import io.foreflow.agent.frameworks.files.Volume;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;

/** Finds whose a directory is in the logs that are too old to be followed, one search at a time. The event loop owns it. */
final class OldLogs {
    private final Deployment deployment;
    private final Catalog catalog;
    private final SearchPause pause = new SearchPause();
    private int searching;

    OldLogs(Deployment deployment, Catalog catalog) {
        this.deployment = deployment;
        this.catalog = catalog;
    }

    /** Tells the catalogue of all executors of the application that has listed it. No request waits for this. */
    void seek(Path directory) {
        if (searching > 0 || !pause.isOver()) {
            return;
        }
        long begunNanos = System.nanoTime();
        for (Volume logs : deployment.logs()) {
            searching++;
            // It may take far longer than a lookup is given, so it hands over what it finds by itself.
            logs.inBackground(() -> {
                try {
                    read(logs, directory);
                } finally {
                    logs.onLoop(() -> {
                        searching--;
                        pause.beginAfter(begunNanos);
                    });
                }
            });
        }
    }

    /** Applications' names rise with time, and one that still runs is likely to be among the latest. */
    private void read(Volume logs, Path directory) {
        SortedSet<String> applications = new TreeSet<>(Comparator.reverseOrder());
        if (Files.isDirectory(directory)) {
            Directories.forEachIn(logs.root(), entry -> applications.add(String.valueOf(entry.getFileName())));
        }
        applications.stream()
                .filter(application -> hasListed(logs, application, directory))
                .findFirst()
                .ifPresent(application -> Discovery.forEachListing(
                        catalog.layout,
                        logs.root(),
                        application,
                        listing -> logs.onLoop(() -> catalog.logged(listing, () -> {}))));
    }

    private boolean hasListed(Volume logs, String application, Path directory) {
        AtomicBoolean found = new AtomicBoolean();
        Discovery.forEachListing(
                catalog.layout,
                logs.root(),
                application,
                listing -> found.compareAndSet(false, listing.directories().contains(directory)));
        return found.get();
    }
}
