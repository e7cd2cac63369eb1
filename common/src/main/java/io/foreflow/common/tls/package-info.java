/** A node's mutual TLS: its certificates, whom it trusts, and what it remembers of those who are shut out. */
package io.foreflow.common.tls;
