package io.foreflow.controller.jobs;

import com.sun.security.auth.module.Krb5LoginModule;
import io.foreflow.controller.jobs.SourceFailure.Cause;
import java.nio.file.Files;
import java.security.PrivilegedActionException;
import java.security.PrivilegedExceptionAction;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import javax.security.auth.Subject;
import javax.security.auth.kerberos.KerberosPrincipal;
import javax.security.auth.kerberos.KeyTab;
import javax.security.auth.login.LoginException;
import org.ietf.jgss.GSSContext;
import org.ietf.jgss.GSSException;
import org.ietf.jgss.GSSManager;
import org.ietf.jgss.GSSName;
import org.ietf.jgss.Oid;

/**
 * Makes SPNEGO tokens, and logs in from a keytab whenever its tickets no longer serve. Safe from any thread. The JDK's HTTP
 * client can negotiate by itself, but never again with a host for which its first try has failed.
 */
final class Kerberos {
    private static final String SPNEGO = "1.3.6.1.5.5.2";

    private final KerberosSettings settings;
    private Subject tickets = new Subject();

    Kerberos(KerberosSettings settings) {
        this.settings = settings;
    }

    String principal() {
        return settings.principal();
    }

    /** Blocks. A server takes each token only once. */
    synchronized String tokenFor(String host) throws SourceException {
        PrivilegedExceptionAction<String> token = () -> newToken(host);
        try {
            return Subject.doAs(tickets, token);
        } catch (PrivilegedActionException noneOrExpired) {
            logIn();
        }
        try {
            return Subject.doAs(tickets, token);
        } catch (PrivilegedActionException e) {
            throw failure(
                    "gets no ticket for HTTP/" + host + " (" + e.getException().getMessage() + ")");
        }
    }

    /** A server whose key has changed refuses tickets that have not yet expired. */
    synchronized void forgetTickets() {
        tickets = new Subject();
    }

    private void logIn() throws SourceException {
        forgetTickets();
        Krb5LoginModule login = new Krb5LoginModule();
        login.initialize(
                tickets,
                null,
                new HashMap<>(),
                Map.of(
                        "principal", settings.principal(),
                        "keyTab", settings.keytab().toString(),
                        "useKeyTab", "true",
                        "doNotPrompt", "true",
                        "refreshKrb5Config", "true"));
        try {
            requireKey();
            login.login();
            login.commit();
        } catch (LoginException | IllegalArgumentException e) {
            throw failure("cannot log in (" + (e.getCause() == null ? e.getMessage() : e.getCause()) + ")");
        }
    }

    /** For either fault, the JDK says only that it cannot ask for a password. */
    private void requireKey() throws SourceException {
        if (!Files.isReadable(settings.keytab())) {
            throw failure("cannot read its keytab, " + settings.keytab());
        }
        KerberosPrincipal principal = new KerberosPrincipal(settings.principal());
        if (KeyTab.getInstance(principal, settings.keytab().toFile()).getKeys(principal).length == 0) {
            throw failure("has no key in " + settings.keytab());
        }
    }

    private SourceException failure(String what) {
        return new SourceException(Cause.UNAUTHORIZED, "it wants Kerberos, and " + principal() + " " + what);
    }

    private static String newToken(String host) throws GSSException {
        GSSManager manager = GSSManager.getInstance();
        GSSName server = manager.createName("HTTP@" + host, GSSName.NT_HOSTBASED_SERVICE);
        GSSContext context = manager.createContext(server, new Oid(SPNEGO), null, GSSContext.DEFAULT_LIFETIME);
        try {
            return Base64.getEncoder().encodeToString(context.initSecContext(new byte[0], 0, 0));
        } finally {
            context.dispose();
        }
    }
}
