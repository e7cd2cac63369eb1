package io.foreflow.lab.protocolsim;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Excerpt;
import io.foreflow.wire.FeedFrame;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Keys;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/** One session as it is seen on the wire, with its keys. What it says of a receiver is thus not that receiver's own word. */
final class Wiretap {
    final long session;

    private final Seal seal;
    private final ExcerptCipher cipher;

    // When each was sent, until it arrives. Messages are by their index, and plans by where their excerpt ends.
    private final NavigableMap<Long, Long> messagesOnTheirWay = new TreeMap<>();
    private final NavigableMap<Long, Long> plansOnTheirWay = new TreeMap<>();

    private final Deque<Long> unansweredReportsNanos = new ArrayDeque<>();
    private int acknowledged;

    /** The feed has arrived up to here with no gap, so a snapshot that ends here has nothing new. */
    private long arrivedEnd;

    Wiretap(long session, Keys keys) {
        this.session = session;
        seal = new Seal(keys.getStamps());
        cipher = new ExcerptCipher(keys.getExcerpts());
    }

    void reportSent(long nowNanos) {
        unansweredReportsNanos.addLast(nowNanos);
    }

    /** Acknowledged or not. */
    int countReports() {
        return acknowledged + unansweredReportsNanos.size();
    }

    void sent(FromController message, long nowNanos) {
        if (message.hasFrame()) {
            endOfPlanIn(message.getFrame())
                    .filter(end -> end > arrivedEnd)
                    .ifPresent(end -> plansOnTheirWay.putIfAbsent(end, nowNanos));
        } else if (isInSession(message)) {
            messagesOnTheirWay.put(message.getIndex(), nowNanos);
        }
    }

    void arrived(FromController message) {
        Optional<Stamp> stamp = stampOf(message.getFrame());
        if (stamp.isPresent()) {
            Excerpt excerpt = excerptOf(message.getFrame());
            if (excerpt.getStart() <= arrivedEnd) {
                arrivedEnd = Math.max(arrivedEnd, excerpt.getEnd());
            }
            endOfPlanIn(message.getFrame())
                    .ifPresent(end -> plansOnTheirWay.headMap(end, true).clear());
            for (; acknowledged < stamp.get().acknowledged(); acknowledged++) {
                unansweredReportsNanos.pollFirst();
            }
        } else if (isInSession(message)
                && messagesOnTheirWay.remove(message.getIndex()) != null
                && message.hasRefusal()) {
            unansweredReportsNanos.pollLast();
        }
    }

    /** Names the oldest thing of each kind that the receiver still lacks, and since when. */
    void forEachLack(ObjLongConsumer<String> lack) {
        unansweredReportsNanos.stream()
                .limit(1)
                .forEach(since -> lack.accept("after a report that is still unanswered", since));
        messagesOnTheirWay.values().stream()
                .limit(1)
                .forEach(since -> lack.accept("after it was sent a message that has not come", since));
        plansOnTheirWay.values().stream()
                .limit(1)
                .forEach(since -> lack.accept("after it was sent a plan that has not come", since));
    }

    Optional<Stamp> stampOf(FeedFrame frame) {
        return seal.verify(frame.getStamp(), cipher.digest(frame.getExcerpt()));
    }

    Excerpt excerptOf(FeedFrame frame) {
        return cipher.decrypt(frame.getExcerpt());
    }

    /** {@code withKey} tells a forger who has the session's key from one who can only guess. */
    FromController forge(Stamp stamp, Excerpt excerpt, boolean withKey) {
        ByteString encrypted = cipher.encrypt(excerpt);
        byte[] sealed = (withKey ? seal : new Seal(Seal.newKey())).seal(stamp, cipher.digest(encrypted));
        return FromController.newBuilder()
                .setFrame(FeedFrame.newBuilder().setExcerpt(encrypted).setStamp(ByteString.copyFrom(sealed)))
                .build();
    }

    private boolean isInSession(FromController message) {
        return message.getSession() == session && !message.hasClose();
    }

    private Optional<Long> endOfPlanIn(FeedFrame frame) {
        Excerpt excerpt = excerptOf(frame);
        return excerpt.getItemsList().stream().filter(Advice::hasPlan).findAny().map(plan -> excerpt.getEnd());
    }
}
