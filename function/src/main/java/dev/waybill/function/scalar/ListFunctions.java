package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.Signature.LIST;
import static dev.waybill.function.Signature.MAP;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.ElementCodec;
import dev.waybill.function.Closures;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.NestedCoercion;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.kernel.EncodedList;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.Utf8;
import dev.waybill.function.nested.ListElementKernel;
import dev.waybill.function.nested.NestedKernels;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Functions that construct, access and search lists. */
public final class ListFunctions {
  private static final Signature ONE_LIST = Signature.of(LIST);

  private ListFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    defineConstructors(functions);
    defineAccessors(functions);
    defineSlices(functions);
    defineSearches(functions);
    ListOrderFunctions.defineFunctions(functions);
    ListAggregates.defineFunctions(functions);
    ListGenerators.defineFunctions(functions);
  }

  static Kernel createConcatenation(Call concatenation) {
    return ListCall.createListFactory(
            (row, call) -> {
              for (int index = 0; index < row.getArgumentCount(); index++) {
                if (!row.isNull(index)) {
                  call.getOutput()
                      .writeBytes(
                          row.getData(index), row.getStart(index), row.getLength(index) - 1);
                }
              }
            })
        .createKernel(concatenation);
  }

  static boolean containsList(List<Expression> arguments) {
    return arguments.stream().anyMatch(argument -> argument.type() instanceof ListType);
  }

  private static void defineConstructors(FunctionSet functions) {
    ScalarFunction list =
        functions.define(
            CoreFunction.LIST_VALUE, "list_value list_pack", "`[a, b]`: a list of the arguments.");
    list.addKernel(
        Signature.ofVariadic(0),
        arguments ->
            list.createCall(
                ListCall.coerceToCommonType(arguments),
                new ListType(TypeCoercion.resolveCommonType(arguments))),
        ListCall.createListFactory((row, call) -> {
          for (int index = 0; index < row.getArgumentCount(); index++) {
            call.writeArgument(row, index);
          }
        }));
    ScalarFunction concat =
        functions
            .define(
                "list_concat list_cat array_concat array_cat",
                "Concatenation that skips NULL lists.")
            .acceptNulls()
            .markInfallible();
    concat.addKernel(
        Signature.ofVariadic(0, LIST),
        arguments -> ListCall.bindSameType(concat).bindCall(ListCall.coerceToCommonType(arguments)),
        ListFunctions::createConcatenation);
    functions
        .define("list_append array_append array_push_back", "`list_append(list, element)`.")
        .addMacro(
            Signature.ofSearch(LIST),
            arguments ->
                resolveCall(
                    "list_concat",
                    arguments.getFirst(),
                    createSingleton(arguments.getLast(), arguments.getFirst())));
    functions
        .define("list_prepend array_prepend", "`list_prepend(element, list)`.")
        .addMacro(
            Signature.ofUntyped(2),
            arguments ->
                resolveCall(
                    "list_concat",
                    createSingleton(arguments.getFirst(), arguments.getLast()),
                    arguments.getLast()));
    ScalarFunction flatten =
        functions
            .define("flatten", "Concatenates a list of lists, and skips the NULL lists.")
            .markInfallible();
    flatten.addKernel(
        ONE_LIST,
        arguments -> {
          Type type = ListType.getElementType(arguments.getFirst().type());
          if (!(type instanceof ListType)) {
            throw new WaybillException(
                ErrorCode.INVALID_QUERY,
                "flatten requires a list of lists, not " + arguments.getFirst().type());
          }
          return flatten.createCall(arguments, type);
        },
        ListCall.createListFactory(
            (row, call) -> call.readList(row, 0).writeInnerElements(call.getOutput())));
    ScalarFunction zip =
        functions
            .define(
                "list_zip array_zip",
                "A list of rows with one element of each list. Shorter lists are padded with NULL.")
            .acceptNulls()
            .markInfallible();
    for (int count = 1; count <= 4; count++) {
      zip.addKernel(
          new Signature(Collections.nCopies(count, LIST), 0, 0),
          arguments ->
              zip.createCall(
                  arguments,
                  new ListType(
                      new StructType(
                          arguments.stream()
                              .map(argument ->
                                  new Field("", ListType.getElementType(argument.type())))
                              .toList()))),
          ListCall.createListFactory(ListFunctions::zipLists));
    }
  }

  /** Returns a list of only {@code element}, for a concatenation with {@code list}. */
  private static Expression createSingleton(Expression element, Expression list) {
    return resolveCall(
        "list_value",
        list.type() instanceof ListType
            ? NumericParameters.convertBesideNumber(
                    List.of(element, NestedCoercion.describeChild(list, 0)))
                .getFirst()
            : element);
  }

  /** Appends one struct per index of the argument lists. */
  public static void zipLists(Row row, ListCall call) {
    List<EncodedList> lists =
        IntStream.range(0, row.getArgumentCount())
            .mapToObj(index -> call.readList(row, index))
            .toList();
    int size = lists.stream().mapToInt(EncodedList::getSize).max().orElse(0);
    for (int index = 0; index < size; index++) {
      call.getOutput().writeByte(ElementCodec.PRESENT);
      for (int listIndex = 0; listIndex < lists.size(); listIndex++) {
        lists.get(listIndex).writeElementOrNull(index, call.getOutput());
      }
    }
  }

  private static void defineAccessors(FunctionSet functions) {
    ScalarFunction element =
        functions.define(
            CoreFunction.LIST_ELEMENT,
            "list_extract list_element array_extract",
            "`list[index]`: the element or character at a 1-based index, from the end if it is negative. NULL beyond the list.");
    element
        .addKernel(
            Signature.of(LIST, BIGINT),
            arguments ->
                element.createCall(arguments, ListType.getElementType(arguments.getFirst().type())),
            call -> new ListElementKernel(call.arguments().getFirst().type()))
        .addMacro(
            Signature.of(VARCHAR, BIGINT),
            arguments ->
                resolveCall(
                    "substring",
                    arguments.getFirst(),
                    arguments.getLast(),
                    Literal.of(BIGINT, 1L)));
    functions
        .define(
            CoreFunction.LIST_LENGTH,
            "array_length cardinality",
            "The number of elements or entries. The optional dimension must be 1.")
        .addKernel(ONE_LIST, BIGINT, NestedKernels::createLength)
        .addKernel(Signature.of(MAP), BIGINT, NestedKernels::createLength)
        .addMacro(
            Signature.of(LIST, BIGINT),
            arguments -> {
              if (ListCall.requireConstant(arguments.getLast(), "The dimension").low() != 1) {
                throw new WaybillException(
                    ErrorCode.UNSUPPORTED_FEATURE,
                    "array_length with a dimension other than 1 is not supported");
              }
              return resolveCall("array_length", arguments.getFirst());
            });
  }

  private static void defineSlices(FunctionSet functions) {
    ScalarFunction slice =
        functions
            .define(
                CoreFunction.LIST_SLICE,
                "list_slice array_slice",
                "`list[first:last:step]`, or the same for characters. Both bounds are inclusive, and count from the end if they are negative.")
            .failOnlyIf(call -> call.arguments().size() > 3);
    for (Signature signature :
        List.of(Signature.of(LIST, BIGINT, BIGINT), Signature.of(LIST, BIGINT, BIGINT, BIGINT))) {
      slice.addKernel(
          signature,
          ListCall.bindSameType(slice),
          ListCall.createListFactory(ListFunctions::sliceList));
    }
    slice.addRows(
        Signature.of(VARCHAR, BIGINT, BIGINT),
        VARCHAR,
        row -> {
          int length = Utf8.countCodePoints(row.getData(0), row.getStart(0), row.getEnd(0));
          int first = getStartIndex(row.getLong(1), length);
          int start = Utf8.skipCodePoints(row.getData(0), row.getStart(0), row.getEnd(0), first);
          row.setBytes(
              row.getData(0),
              start,
              Utf8.skipCodePoints(
                  row.getData(0),
                  start,
                  row.getEnd(0),
                  Math.max(0, getEndIndex(row.getLong(2), length) - first)));
        });
    defineSlice(functions.define("array_pop_front", "The list without its first element."), 2, -1);
    defineSlice(functions.define("array_pop_back", "The list without its last element."), 1, -2);
    ScalarFunction select =
        functions.define(
            "list_select array_select",
            "`list_select(list, indexes)`: the elements at the indexes.");
    select.addMacro(
        Signature.of(LIST, LIST),
        arguments ->
            ListCall.propagateNull(
                arguments.getFirst(),
                Closures.applyToElements(
                    Closure.Kind.LIST_TRANSFORM,
                    arguments.getLast(),
                    index ->
                        resolveCall(
                            "list_extract",
                            arguments.getFirst(),
                            resolveCall("greatest", index, Literal.of(Type.INTEGER, 0L))))));
  }

  private static void defineSlice(ScalarFunction function, long first, long last) {
    function.addMacro(
        ONE_LIST,
        arguments ->
            resolveCall(
                "list_slice",
                arguments.getFirst(),
                Literal.of(BIGINT, first),
                Literal.of(BIGINT, last)));
  }

  private static void sliceList(Row row, ListCall call) {
    EncodedList list = call.readList(row, 0);
    long step =
        row.getArgumentCount() > 3
            ? Math.clamp(row.getLong(3), Integer.MIN_VALUE, Integer.MAX_VALUE)
            : 1;
    if (step == 0) {
      throw new IllegalArgumentException("the step must not be zero");
    }
    int start = getStartIndex(row.getLong(step > 0 ? 1 : 2), list.getSize());
    int end = getEndIndex(row.getLong(step > 0 ? 2 : 1), list.getSize());
    for (long index = step > 0 ? start : end - 1; index >= start && index < end; index += step) {
      list.writeElement((int) index, call.getOutput());
    }
  }

  private static int getStartIndex(long first, int size) {
    return Math.clamp(first < 0 ? size + first : first - 1, 0, size);
  }

  private static int getEndIndex(long last, int size) {
    return Math.clamp(last < 0 ? size + last + 1 : last, 0, size);
  }

  private static void defineSearches(FunctionSet functions) {
    ScalarFunction contains =
        functions
            .define(
                "list_contains list_has array_contains array_has",
                "Whether the list has the value.")
            .markInfallible();
    contains.addKernel(
        Signature.ofSearch(LIST),
        arguments -> contains.createCall(ListCall.coerceSearch(arguments), BOOLEAN),
        call -> NestedKernels.createContains(ExpressionCompiler::compileKernel, call));
    ScalarFunction position =
        functions
            .define(
                "list_position list_indexof array_position array_indexof",
                "The index of the first occurrence of a value or of NULL; NULL if there is none.")
            .acceptNulls()
            .markInfallible();
    position.addKernel(
        Signature.ofSearch(LIST),
        arguments -> position.createCall(ListCall.coerceSearch(arguments), Type.INTEGER),
        call -> NestedKernels.createPosition(ExpressionCompiler::compileKernel, call));
    defineSetTest(
        functions.define(
            "list_has_any array_has_any &&", "Whether the lists share an element other than NULL."),
        (left, right) -> !Collections.disjoint(left, right));
    defineSetTest(
        functions.define(
            "list_has_all array_has_all @>",
            "Whether the first list has every element of the second, apart from NULL."),
        Set::containsAll);
    functions
        .define("<@", "`list_has_all` with the arguments reversed.")
        .addMacro(
            Signature.of(LIST, LIST),
            arguments -> resolveCall("list_has_all", arguments.reversed()));
  }

  private static void defineSetTest(
      ScalarFunction function, BiPredicate<Set<ByteBuffer>, Set<ByteBuffer>> test) {
    function
        .markInfallible()
        .addKernel(
            Signature.of(LIST, LIST),
            arguments -> function.createCall(TypeCoercion.coerceForComparison(arguments), BOOLEAN),
            ListCall.createFactory((row, call) ->
                row.setBoolean(
                    test.test(
                        call.readList(row, 0).collectKeys(),
                        call.readList(row, 1).collectKeys()))));
  }
}
