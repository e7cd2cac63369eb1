package io.foreflow.common.tls;

import java.security.cert.X509Certificate;
import java.util.Optional;

/** Whom a node refuses for other reasons than its authority's file gives. Safe from any thread. */
@FunctionalInterface
public interface Gate {
    Gate OPEN = (peer, door) -> Optional.empty();

    /** What a connection is for. */
    enum Door {
        /** One that this node has dialled, or a controller's session. */
        SESSION,
        /** One to any other of this node's ports. */
        VISIT,
        /** A question about the roster. Whoever answers judges the asker, who may have a token or the site's certificate. */
        ROSTER
    }

    /** Such as "has been shut out". */
    Optional<String> objectionTo(X509Certificate peer, Door door);
}
