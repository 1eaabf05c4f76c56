/** Settings and the configuration file. */
@NullMarked
package io.keylane.node.config;

import org.jspecify.annotations.NullMarked;
