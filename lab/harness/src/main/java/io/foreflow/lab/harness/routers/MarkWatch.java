package io.foreflow.lab.harness.routers;

import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.NodeId;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the leaves see of marks: how many bytes bear one, and when each host last sent a marked packet. */
final class MarkWatch {
    /** A host stays in the set this long after its last marked packet, so its time left tells when that was. */
    private static final Duration MEMORY = Duration.ofSeconds(2);

    private static final String TABLE = """
            nft -f - <<'END'
            table ip watch
            delete table ip watch
            table ip watch {
              set senders { type ipv4_addr; flags dynamic, timeout; timeout %ds; }
              chain count {
                type filter hook forward priority filter
                iifname "agent*" ip dscp != 0 update @senders { ip saddr }
                oifname "spine*" counter comment "all"
                oifname "spine*" ip dscp != 0 counter comment "marked"
              }
            }
            END
            """.formatted(MEMORY.toSeconds());

    private static final Pattern COUNTER = Pattern.compile("bytes (\\d+) comment \"(all|marked)\"");
    private static final Pattern SENDER =
            Pattern.compile("10\\.\\d+\\.(\\d+)\\.2 .*?expires (?:(\\d+)s)?(?:(\\d+)ms)?");

    private final RouterPlan plan;
    private final History history;
    private Tally tally = Tally.ZERO;

    MarkWatch(RouterPlan plan, History history) throws IOException {
        this.plan = plan;
        this.history = history;
        for (NodeId leaf : plan.leaves()) {
            Shell.runIn(leaf.toString(), TABLE);
        }
    }

    void read() throws IOException {
        long allBytes = 0;
        long markedBytes = 0;
        for (NodeId leaf : plan.leaves()) {
            String listing = Shell.runIn(leaf.toString(), "exec nft list table ip watch");
            for (Matcher counter = COUNTER.matcher(listing); counter.find(); ) {
                long bytes = Long.parseLong(counter.group(1));
                allBytes += counter.group(2).equals("all") ? bytes : 0;
                markedBytes += counter.group(2).equals("all") ? 0 : bytes;
            }
            for (Matcher sender = SENDER.matcher(listing); sender.find(); ) {
                Duration age = MEMORY.minusSeconds(number(sender, 2)).minusMillis(number(sender, 3));
                history.record(
                        "saw_marks", "host", number(sender, 1), "last_us", HistoryFiles.wallMicrosAgo(age.toNanos()));
            }
        }
        tally = new Tally(allBytes, markedBytes, 0, 0, 0, 0, 0, 0, 0);
    }

    /** A router cannot tell whose word a mark was, nor a large fetch from a small one. */
    Tally tally() {
        return tally;
    }

    private static long number(Matcher match, int group) {
        return match.group(group) == null ? 0 : Long.parseLong(match.group(group));
    }
}
