package io.foreflow.controller.server;

import io.foreflow.common.net.Certificates;
import io.foreflow.common.net.Token;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.protocol.roster.RosterClient;
import io.foreflow.wire.roster.RosterQuestion;
import org.junit.jupiter.api.Test;

class ManyJoinsTest {
    @Test
    void many() throws Exception {
        try (JoinedCluster cluster = new JoinedCluster(3).start("");
                RosterClient client = new RosterClient(cluster.listens, Roster.EMPTY)) {
            JoinedCluster.Host host = cluster.join("a").leased();
            Certificates token = Token.read(cluster.root.resolve("token.pem"));
            long spent = 0;
            for (int i = 1; i <= 10000; i++) {
                RosterQuestion.Builder q = cluster.claim("m", "w" + i + ".example.com");
                q.getClaimBuilder().setRackName("/r" + i / 40);
                long t = System.nanoTime();
                client.ask(token, q);
                spent += System.nanoTime() - t;
                if (i % 100 == 0) host.work();
                if (i == 2400 || i % 2500 == 0)
                    System.out.println("MANY " + i + " " + spent / 1e9 + " "
                            + host.client.status().session() + " " + host.sessions + " bytes "
                            + client.roster().since(0).getSerializedSize());
            }
        }
    }
}
