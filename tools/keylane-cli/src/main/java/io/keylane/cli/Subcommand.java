package io.keylane.cli;

import java.util.concurrent.Callable;

/** A picocli command from a module that depends on this one. {@link Main} finds it as a service. */
public interface Subcommand extends Callable<Integer> {}
