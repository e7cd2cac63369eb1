/** Signs certificates and shuts nodes out. An agent loads none of it. */
package io.foreflow.common.authority;
