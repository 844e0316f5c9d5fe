package dev.waybill.testing.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * The random decisions of one node of a generated query. Each node has its own seed, so that
 * minimization can reduce one subtree to its simplest form without changing the others.
 */
final class Choices {
  private final SplittableRandom decisions;
  private final SplittableRandom childSeeds;
  private final Set<Long> simplifiedSeeds;
  private final List<Long> visitedSeeds;
  private final boolean isSimplified;

  /** Every decision is 0 below a node in {@code simplifiedSeeds}. */
  Choices(long seed, Set<Long> simplifiedSeeds) {
    this(seed, simplifiedSeeds, new ArrayList<>(), false);
  }

  private Choices(
      long seed, Set<Long> simplifiedSeeds, List<Long> visitedSeeds, boolean isParentSimplified) {
    decisions = new SplittableRandom(seed);
    childSeeds = decisions.split();
    this.simplifiedSeeds = simplifiedSeeds;
    this.visitedSeeds = visitedSeeds;
    isSimplified = isParentSimplified || simplifiedSeeds.contains(seed);
    if (!isSimplified) {
      visitedSeeds.add(seed);
    }
  }

  Choices createChild() {
    return new Choices(childSeeds.nextLong(), simplifiedSeeds, visitedSeeds, isSimplified);
  }

  /** Returns the seeds of the nodes that are not simplified, parents first. */
  List<Long> listVisitedSeeds() {
    return List.copyOf(visitedSeeds);
  }

  int pickIndex(int bound) {
    return isSimplified ? 0 : (int) (decisions.nextDouble() * bound);
  }

  /** Returns true with the given probability, as a decision that is minimized separately. */
  boolean isPicked(int percent) {
    return createChild().pickIndex(100) >= 100 - percent;
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(pickIndex(elements.size()));
  }

  String pickText(String... texts) {
    return pickElement(List.of(texts));
  }

  /** Creates between {@code minimum} and {@code maximum} elements, each from its own child. */
  <T> List<T> createList(int minimum, int maximum, Function<Choices, T> factory) {
    List<T> elements = new ArrayList<>();
    for (int index = 0; index < maximum; index++) {
      Choices child = createChild();
      if (isPicked(50) || elements.size() + maximum - index <= minimum) {
        elements.add(factory.apply(child));
      }
    }
    return elements;
  }
}
