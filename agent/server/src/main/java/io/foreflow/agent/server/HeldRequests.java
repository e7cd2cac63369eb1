package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Request;
import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.agent.server.ServedFetch.Stage;
import io.foreflow.common.model.Shuffle;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes one connection's requests from their arrival to the server. It tells the scheduler of each, and holds it until it
 * is released or its last-resort deadline passes.
 */
final class HeldRequests {
    private final ServedConnection connection;
    private final Dispatcher dispatcher;
    private final OpenRequests open;
    private final ServerOutbox outbox;
    private final DoomedRequests doomed = new DoomedRequests();

    /** Held, here or at their gate, and not believed until the server has accepted another request. */
    private final List<OpenRequest> unproven = new ArrayList<>(0);

    private long removalsSeen;

    HeldRequests(ServedConnection connection, Dispatcher dispatcher, OpenRequests open, ServerOutbox outbox) {
        this.connection = connection;
        this.dispatcher = dispatcher;
        this.open = open;
        this.outbox = outbox;
    }

    void add(OpenRequest request) {
        request.wasHeld = dispatcher.isActive();
        open.hold(request);
        if (!admit(request)) {
            unproven.add(request);
        }
        dispatcher.wantsTurn(connection);
    }

    void release(ServedFetch fetch) {
        if (fetch.stage == Stage.REQUESTED && fetch == fetch.open.first()) {
            fetch.stage = Stage.RUNNING;
            open.release(fetch.open);
            dispatcher.wantsTurn(connection);
        }
    }

    /** Sends what has been released, or all that is live unless the agent is active. */
    void sendReleased() {
        if (!dispatcher.isActive()) {
            open.releaseAll();
        }
        sendDue();
    }

    /** Sends all but the requests for deleted files. */
    void sendLive() {
        open.releaseAll();
        sendDue();
    }

    void sendAll() {
        sendLive();
        sendDoomed();
    }

    /** {@code quietNanos} is the time since either side last spoke. */
    void tick(long quietNanos) {
        long nowNanos = dispatcher.nowNanos();
        if (unproven.removeIf(request -> request.released || admit(request))) {
            dispatcher.wantsTurn(connection);
        }
        for (OpenRequest request = open.oldestHeld();
                request != null && nowNanos - deadlineOf(request) >= 0;
                request = open.oldestHeld()) {
            dispatcher.heldTooLong(request);
            open.release(request);
            request.fetches.stream().limit(1).forEach(fetch -> fetch.runUnreleased(dispatcher));
            dispatcher.wantsTurn(connection);
        }
        if (removalsSeen != dispatcher.removals() && open.releaseIf(Request::isSurelyGone)) {
            dispatcher.wantsTurn(connection);
        }
        removalsSeen = dispatcher.removals();
        if (doomed.mayGo(open.count() == 0 ? quietNanos : 0) || doomed.areOverdue(nowNanos)) {
            sendDoomed();
        }
    }

    int count() {
        return open.countHeld() + doomed.count();
    }

    /** Those that are held, and those that the server has yet to answer. */
    int countUnanswered() {
        return open.count() + doomed.count();
    }

    /** Gives a held request to the scheduler, or releases it unscheduled. Returns false while it is held and not believed. */
    private boolean admit(OpenRequest request) {
        if (request.fetches.isEmpty()) {
            open.release(request);
            return true;
        }
        ProvenReaders proven = dispatcher.provenReaders();
        Shuffle shuffle = request.shuffle();
        if (request.request.isAuthorized() || proven.believes(connection.clientHost, shuffle)) {
            request.fetches.forEach(fetch -> fetch.vouchFor(dispatcher));
            return true;
        } else if (request.first().stage != Stage.UNREPORTED) {
            return false;
        }
        boolean isFirst = !proven.isAccepted(shuffle) && proven.startTrial(shuffle, request);
        // The shuffle's other requests wait for this one, and a limit that was learnt can spare it a place.
        if (!dispatcher.isActive() || (isFirst && !dispatcher.scheduler().hasSetLimit())) {
            open.release(request);
            return true;
        } else if (isFirst
                || proven.isAccepted(shuffle)
                || dispatcher.nowNanos() - request.arrivalNanos >= ProvenReaders.TRIAL_NANOS) {
            request.fetches.forEach(fetch -> fetch.report(dispatcher));
        }
        return false;
    }

    private void sendDue() {
        for (OpenRequest due = open.takeDue(); due != null; due = open.takeDue()) {
            Request request = due.request;
            // A restart makes requests late in any mode. But in pass-through the agent misses registrations, so is sure
            // of nothing new.
            if ((due.wasHeld || dispatcher.mode() != Mode.PASS_THROUGH) && request.isSurelyGone()) {
                // Spark does not retry after this failure, so the dead task cannot come back to another agent.
                connection.answers.end(due, false);
                request.fail();
            } else if (doomed.claims(request) && (due.wasHeld || doomed.count() > 0)) {
                doomed.add(request, deadlineOf(due));
                connection.answers.end(due, false);
            } else {
                if (!due.fetches.isEmpty()) {
                    open.sent(due);
                }
                for (ServedFetch fetch : due.fetches) {
                    fetch.timing.sent(dispatcher.nowNanos());
                }
                outbox.write(request.bytes());
            }
        }
    }

    private void sendDoomed() {
        doomed.takeAll().forEach(request -> outbox.write(request.bytes()));
    }

    private static long deadlineOf(OpenRequest request) {
        return request.arrivalNanos
                + (request.fetches.isEmpty() ? HoldLimit.NANOS : HoldLimit.nanosFor(request.first()));
    }
}
