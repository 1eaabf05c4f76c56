/** The cluster's certificate authority and the credentials that it issues. */
@NullMarked
package io.keylane.node.security;

import org.jspecify.annotations.NullMarked;
