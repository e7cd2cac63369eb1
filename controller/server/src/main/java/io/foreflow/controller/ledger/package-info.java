/** The replicated state, which only committed entries change. */
package io.foreflow.controller.ledger;
