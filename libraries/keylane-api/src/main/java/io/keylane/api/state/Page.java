package io.keylane.api.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive elements of a list or map. Only the last page has fewer than were requested, and only a first page can
 * be empty, unless the function removes elements between pages.
 *
 * @param next the request for the following elements, or null if there are none
 */
public record Page<E>(List<E> elements, @Nullable PageRequest<E> next) {}
