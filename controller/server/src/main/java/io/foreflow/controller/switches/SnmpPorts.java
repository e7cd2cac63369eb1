package io.foreflow.controller.switches;

import io.foreflow.common.BadInputException;
import io.foreflow.controller.switches.ReporterConfig.Snmp;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.snmp4j.CommunityTarget;
import org.snmp4j.PDU;
import org.snmp4j.Target;
import org.snmp4j.fluent.SnmpBuilder;
import org.snmp4j.fluent.TargetBuilder;
import org.snmp4j.security.SecurityProtocols;
import org.snmp4j.smi.OID;
import org.snmp4j.smi.OctetString;
import org.snmp4j.smi.UdpAddress;
import org.snmp4j.smi.VariableBinding;
import org.snmp4j.util.DefaultPDUFactory;
import org.snmp4j.util.TreeEvent;
import org.snmp4j.util.TreeUtils;

/** Reads a switch's standard interface table (IF-MIB), with SNMP version 2c or 3. The table has no queue depths. */
final class SnmpPorts implements PortSource {
    private static final OID NAME = new OID("1.3.6.1.2.1.31.1.1.1.1");
    private static final OID STATUS = new OID("1.3.6.1.2.1.2.2.1.8");
    private static final OID SENT_BYTES = new OID("1.3.6.1.2.1.31.1.1.1.10");
    private static final OID DISCARDS = new OID("1.3.6.1.2.1.2.2.1.19");
    private static final int STATUS_UP = 1;
    private static final long TIMEOUT_MILLIS = 1000;

    /** So that an answer fits one unfragmented packet. */
    private static final int PORTS_PER_REQUEST = 12;

    private final Snmp settings;
    private final List<String> names;
    private final OctetString secret;
    private final SnmpBuilder builder = new SnmpBuilder();
    private final org.snmp4j.Snmp session;
    private final DefaultPDUFactory requests = new DefaultPDUFactory();
    private Target<?> target = new CommunityTarget<>();
    /** Empty after a failure, since a switch may number its ports anew when it restarts. */
    private final List<Integer> indexes = new ArrayList<>();

    SnmpPorts(Snmp settings, List<String> names) throws IOException {
        this.settings = settings;
        this.names = names;
        this.secret = readSecret(settings.secretFile());
        this.session = builder.udp()
                .securityProtocols(SecurityProtocols.SecurityProtocolSet.maxCompatibility)
                .v2c()
                .v3()
                .usm()
                .build();
        session.listen();
    }

    @Override
    public List<Port> read() throws IOException {
        try {
            if (indexes.isEmpty()) {
                target = findTarget();
                findIndexes();
            }
            List<Port> ports = new ArrayList<>();
            for (int first = 0; first < names.size(); first += PORTS_PER_REQUEST) {
                read(first, Math.min(names.size(), first + PORTS_PER_REQUEST), ports);
            }
            return ports;
        } catch (IOException e) {
            indexes.clear();
            throw e;
        }
    }

    private void read(int first, int end, List<Port> ports) throws IOException {
        List<OID> columns = List.of(NAME, STATUS, SENT_BYTES, DISCARDS);
        PDU request = requests.createPDU(target);
        request.setType(PDU.GET);
        for (int index : indexes.subList(first, end)) {
            columns.forEach(column -> request.add(new VariableBinding(new OID(column).append(index))));
        }
        PDU answer = session.send(request, target).getResponse();
        if (answer == null || answer.getType() != PDU.RESPONSE || answer.size() != request.size()) {
            throw noAnswer();
        }
        for (int port = first; port < end; port++) {
            List<? extends VariableBinding> row = answer.getVariableBindings()
                    .subList((port - first) * columns.size(), (port - first + 1) * columns.size());
            if (answer.getErrorStatus() != PDU.noError
                    || row.stream().anyMatch(VariableBinding::isException)
                    || !row.get(0).toValueString().equals(names.get(port))) {
                throw new IOException(settings.address() + " gave no 64-bit counters for " + names.get(port));
            }
            ports.add(new Port(
                    row.get(1).getVariable().toInt() == STATUS_UP,
                    row.get(2).getVariable().toLong(),
                    row.get(3).getVariable().toLong(),
                    0));
        }
    }

    private Target<?> findTarget() throws IOException {
        InetSocketAddress resolved = settings.address().resolve();
        if (resolved.isUnresolved()) {
            throw new IOException(settings.address().host() + " has no address");
        }
        UdpAddress address = new UdpAddress(resolved.getAddress(), resolved.getPort());
        TargetBuilder<UdpAddress> common =
                builder.target(address).timeout(TIMEOUT_MILLIS).retries(0);
        if (settings.user().isEmpty()) {
            return common.v2c().community(secret).build();
        }
        byte[] engine = session.discoverAuthoritativeEngineID(address, TIMEOUT_MILLIS);
        if (engine == null) {
            throw noAnswer();
        }
        return common.user(settings.user().get(), engine)
                .auth(TargetBuilder.AuthProtocol.hmac192sha256)
                .authPassphrase(secret)
                .priv(TargetBuilder.PrivProtocol.aes128)
                .privPassphrase(secret)
                .done()
                .build();
    }

    private void findIndexes() throws IOException {
        Map<String, Integer> byName = new HashMap<>();
        for (TreeEvent batch : new TreeUtils(session, requests).getSubtree(target, NAME)) {
            if (batch.isError()) {
                throw noAnswer();
            }
            for (VariableBinding row : batch.getVariableBindings()) {
                byName.put(row.toValueString(), row.getOid().last());
            }
        }
        for (String name : names) {
            Integer index = byName.get(name);
            if (index == null) {
                throw new IOException(settings.address() + " has no port '" + name + "'; it has "
                        + byName.keySet().stream().sorted().toList());
            }
            indexes.add(index);
        }
    }

    private IOException noAnswer() {
        return new IOException(settings.address() + " does not answer SNMP, or refuses the user or the secret");
    }

    private static OctetString readSecret(Path file) {
        try {
            return new OctetString(
                    Files.readString(file).replaceFirst("^\uFEFF", "").strip().getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw BadInputException.ofFile(file + ": cannot be read", e);
        }
    }
}
