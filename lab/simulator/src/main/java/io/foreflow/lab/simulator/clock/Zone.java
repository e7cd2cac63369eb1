package io.foreflow.lab.simulator.clock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** A part of the simulation with a clock of its own. One thread at a time runs it; see {@link World}. */
public final class Zone {
    private final Clock clock = new Clock();
    private final Map<Zone, Mailbox> mailboxBySender = new HashMap<>();
    /** In the order of their making, which does not depend on threads. */
    private final List<Mailbox> mailboxes = new ArrayList<>();

    Zone() {}

    public Clock clock() {
        return clock;
    }

    /**
     * Takes work from {@code sender}, in order: at once if that is this zone, and otherwise when the window ends. Ask
     * while setting up, and keep the result.
     */
    public Executor postFrom(Zone sender) {
        if (sender == this) {
            return Runnable::run;
        }
        return mailboxBySender.computeIfAbsent(sender, key -> {
            mailboxes.add(new Mailbox());
            return mailboxes.get(mailboxes.size() - 1);
        });
    }

    /** Only while every sender stands still. */
    void collectMail() {
        mailboxes.forEach(Mailbox::collect);
    }

    void openMail() {
        mailboxes.forEach(Mailbox::open);
    }

    private static final class Mailbox implements Executor {
        private List<Runnable> posted = new ArrayList<>();
        private List<Runnable> collected = new ArrayList<>();

        @Override
        public void execute(Runnable work) {
            posted.add(work);
        }

        void collect() {
            if (!posted.isEmpty()) {
                List<Runnable> empty = collected;
                collected = posted;
                posted = empty;
            }
        }

        void open() {
            if (!collected.isEmpty()) {
                collected.forEach(Runnable::run);
                collected.clear();
            }
        }
    }
}
