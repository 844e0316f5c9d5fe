package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;

/** An aggregate that is computed from one-argument components. Its state concatenates theirs. */
abstract class CompositeAccumulator extends Accumulator {
  private final List<Accumulator> components = new ArrayList<>();
  private final List<Type> stateTypes = new ArrayList<>();
  private final VectorBuilder results;

  CompositeAccumulator(Type resultType) {
    results = VectorBuilder.create(resultType);
  }

  /** Registers and returns {@code component}. Only constructors call this. */
  final <T extends Accumulator> T addComponent(T component) {
    components.add(component);
    stateTypes.addAll(component.getStateTypes());
    return component;
  }

  /** Returns the argument of each component. */
  abstract Vector[] getComponentArguments(Vector[] arguments, int rowCount);

  abstract void appendResult(int groupId, VectorBuilder output);

  @Override
  public final void addRows(int[] groupIds, Vector[] arguments, int rowCount) {
    Vector[] inputs = getComponentArguments(arguments, rowCount);
    for (int index = 0; index < inputs.length; index++) {
      components.get(index).addRows(groupIds, new Vector[] {inputs[index]}, rowCount);
    }
  }

  @Override
  public final void addRowsOfOneGroup(int[] groupIds, Vector[] arguments, int rowCount) {
    Vector[] inputs = getComponentArguments(arguments, rowCount);
    for (int index = 0; index < inputs.length; index++) {
      components.get(index).addRowsOfOneGroup(groupIds, new Vector[] {inputs[index]}, rowCount);
    }
  }

  @Override
  public final void addStates(int[] groupIds, Vector[] states, int rowCount) {
    int startColumn = 0;
    for (Accumulator component : components) {
      int endColumn = startColumn + component.getStateTypes().size();
      component.addStates(groupIds, Arrays.copyOfRange(states, startColumn, endColumn), rowCount);
      startColumn = endColumn;
    }
  }

  @Override
  public final void mergeGroups(int[] targetIds, int[] sourceIds, int count) {
    components.forEach(component -> component.mergeGroups(targetIds, sourceIds, count));
  }

  @Override
  public final Vector[] convertToStates(Vector[] arguments, int rowCount) {
    Vector[] inputs = getComponentArguments(arguments, rowCount);
    return concatenateStates(
        index -> components.get(index).convertToStates(new Vector[] {inputs[index]}, rowCount));
  }

  @Override
  public final Vector[] getStates(int startGroupId, int count) {
    return concatenateStates(index -> components.get(index).getStates(startGroupId, count));
  }

  @Override
  public final Vector getResults(int startGroupId, int count) {
    results.reset();
    for (int groupId = startGroupId; groupId < startGroupId + count; groupId++) {
      appendResult(groupId, results);
    }
    return results.build();
  }

  @Override
  public final void clearGroups(int startGroupId, int endGroupId) {
    components.forEach(component -> component.clearGroups(startGroupId, endGroupId));
  }

  @Override
  public final long getRetainedBytes() {
    long bytes = 0;
    for (Accumulator component : components) {
      bytes += component.getRetainedBytes();
    }
    return bytes;
  }

  @Override
  final List<Type> getStateTypes() {
    return List.copyOf(stateTypes);
  }

  @Override
  public final void setGroupCount(int newGroupCount) {
    components.forEach(component -> component.setGroupCount(newGroupCount));
  }

  private Vector[] concatenateStates(IntFunction<Vector[]> componentStates) {
    List<Vector> states = new ArrayList<>(stateTypes.size());
    for (int index = 0; index < components.size(); index++) {
      Collections.addAll(states, componentStates.apply(index));
    }
    return states.toArray(Vector[]::new);
  }
}
