package io.foreflow.protocol.roster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.Address;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.roster.Order;
import io.foreflow.wire.roster.RosterAnswer;
import io.foreflow.wire.roster.RosterQuestion;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Keeps a copy of the roster by asking the leader, over a connection of its own to the controllers' one port. It blocks, and
 * one thread owns it.
 */
public final class RosterClient implements AutoCloseable {
    private static final int CONNECT_MILLIS = 1000;
    private static final int ANSWER_MILLIS = 10_000;

    /** The leader has answered, and said no. */
    public static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1L;

        RefusedException(String cause) {
            super(cause);
        }
    }

    private record Line(Socket socket, Certificates as) {}

    private final List<Address> controllers;
    private Roster roster;
    private int checksum;
    private int term;
    private Duration period = Duration.ofSeconds(1);
    private int controller;
    private Optional<Line> line = Optional.empty();

    public RosterClient(List<Address> controllers, Roster known) {
        this.controllers = controllers;
        this.roster = known;
        this.checksum = known.checksum();
    }

    /** For a command, with the directory that has the operator's certificate. The default order only asks. */
    public static Roster askAsOperator(List<Address> controllers, Path certificates, Order order) {
        try (RosterClient client = new RosterClient(controllers, Roster.EMPTY)) {
            client.ask(
                    Certificates.read(TlsFiles.in(certificates, NodeId.OPERATOR.toString())),
                    RosterQuestion.newBuilder().setOrder(order));
            return client.roster;
        } catch (IOException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        }
    }

    public Roster roster() {
        return roster;
    }

    /** How long the leader last wished its askers to wait. */
    Duration period() {
        return period;
    }

    /** Tries each replica once, and first the one that last led. Returns the certificate in the answer, which is mostly empty. */
    public String ask(Certificates as, RosterQuestion.Builder question) throws IOException {
        List<String> causes = new ArrayList<>();
        for (int tries = 0; tries < controllers.size(); tries++) {
            try {
                return askOne(as, question);
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                causes.add(controllers.get(controller) + ": " + describe(e));
                close();
                controller = (controller + 1) % controllers.size();
            }
        }
        Optional<String> ownFault = as.findFault(Instant.now());
        throw ownFault.isPresent()
                ? new RefusedException(ownFault.get())
                : new IOException("no leader answers (" + String.join("; ", causes) + ")");
    }

    @Override
    public void close() {
        try {
            if (line.isPresent()) {
                line.get().socket.close();
            }
        } catch (IOException e) {
            // It was broken already.
        }
        line = Optional.empty();
    }

    private String askOne(Certificates as, RosterQuestion.Builder question) throws IOException {
        if (line.filter(open -> open.as.equals(as)).isEmpty()) {
            close();
            dial(as);
        }
        RosterAnswer answer = exchange(question.setVersion(roster.version()).build());
        if (answer.getChecksum() != checksum) {
            Roster next = roster.with(answer.getChange());
            if (next.checksum() != answer.getChecksum()) {
                // The log has gone back, so this copy is of no version that the leader knows.
                answer = exchange(question.clone()
                        .clearVersion()
                        .clearOrder()
                        .setLostTerm(term)
                        .build());
                next = Roster.EMPTY.with(answer.getChange());
            }
            roster = next;
            checksum = answer.getChecksum();
        }
        term = answer.getTerm();
        period = Duration.ofMillis(answer.getPeriodMillis());
        return answer.getCertificate();
    }

    private void dial(Certificates as) throws IOException {
        Socket socket = new Socket(Proxy.NO_PROXY);
        line = Optional.of(new Line(socket, as));
        socket.connect(controllers.get(controller).resolve(), CONNECT_MILLIS);
        socket.setSoTimeout(ANSWER_MILLIS);
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write(Protocol.ROSTER_GREETING.getBytes(UTF_8));
        line = Optional.of(new Line(as.secure(socket, new NodeId(NodeId.Role.CONTROLLER, controller)), as));
    }

    private RosterAnswer exchange(RosterQuestion question) throws IOException {
        Socket socket = line.orElseThrow().socket;
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        out.writeInt(question.getSerializedSize());
        question.writeTo(out);
        out.flush();
        DataInputStream in = new DataInputStream(socket.getInputStream());
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        RosterAnswer answer = RosterAnswer.parseFrom(bytes);
        if (!answer.getRefusal().isEmpty()) {
            throw new RefusedException(answer.getRefusal());
        } else if (!answer.hasChange()) {
            throw new IOException("it does not lead");
        }
        return answer;
    }

    private static String describe(IOException failure) {
        if (failure.getCause() instanceof CertificateException) {
            return "its certificate is not from this cluster's authority, or has expired";
        }
        return failure instanceof UnknownHostException
                ? "the name does not resolve"
                : Objects.requireNonNullElse(failure.getMessage(), "it hung up, and its log may say why");
    }
}
