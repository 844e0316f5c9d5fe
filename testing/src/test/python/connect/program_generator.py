"""Generates seeded DataFrame programs whose rows do not depend on an order that Spark leaves open."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

NAMES = ["a", "b", "c", "k", "v", "s", "my col", "x.y", "order"]
KINDS = ["int", "long", "double", "string", "boolean", "date", "decimal", "array", "struct"]
SCALAR_KINDS = KINDS[:7]
TYPE_NAMES = {"decimal": "decimal(8,2)", "array": "array<int>", "struct": "struct<p:int,q:string>"}
VALUES = {
    "int": ["0", "1", "2", "3", "-4"],
    "long": ["0", "1", "2", "30"],
    "double": ["0.5", "1.0", "-2.25", "3.0"],
    "string": ["'a'", "'b'", "'Ab c'", "''", '"it\'s"', r"'${x}\\'"],
    "boolean": ["True", "False"],
    "date": ["date(2026, 3, 1)", "date(2025, 12, 31)"],
    "decimal": ["Decimal('1.50')", "Decimal('-20.25')", "Decimal('3.00')"],
    "array": ["[]", "[1]", "[2, None, 1]", "[3, 3]"],
    "struct": ["(1, 'a')", "(2, None)", "(None, 'b')"],
}
# A field of a template is an operand of that kind.
TEMPLATES = {
    "int": "({int} + {int});({int} - 1);(-{int});({int} % 3);F.length({string});F.size({array});F.year({date});"
    "{struct}.p;{struct}['p'];F.get({array}, 0);F.datediff({date}, {date});F.abs({int});{boolean}.cast('int');"
    "F.greatest({int}, {int});{int}.bitwiseAND({int});{string}.try_cast('int')",
    "long": "({long} + {int});({long} * 2 % 7);{int}.cast('long');F.floor({double});F.coalesce({long}, {int})",
    "double": "({double} + {int});({int} / 4);({double} * 0.5);F.round({double}, 1);{decimal}.cast('double');"
    "F.try_divide({long}, F.lit(2))",
    "string": "F.upper({string});F.concat({string}, {string});{string}.substr(1, 2);{int}.cast('string');"
    "{struct}.getField('q');F.concat_ws('-', {string}, {string});F.trim({string});F.to_json({struct});"
    "F.date_format({date}, 'yyyy/MM');F.regexp_replace({string}, 'a', 'z');F.lpad({string}, 3, '*')",
    "boolean": "({int} < {long});({int} == {int});({string} != {string});({boolean} & {boolean});"
    "({boolean} | {boolean});(~{boolean});{double}.isNull();{string}.isNotNull();{int}.isin(1, 2);"
    "{int}.between(0, 2);{string}.like('a%');{string}.startswith('A');{string}.contains('b');"
    "{int}.eqNullSafe({int});F.array_contains({array}, 1);({date} >= {date});({decimal} > {int});"
    "F.exists({array}, lambda x: x > {int})",
    "date": "F.date_add({date}, 3);F.trunc({date}, 'month');F.least({date}, {date});F.last_day({date})",
    "decimal": "({decimal} + {int});({decimal} * 2);{int}.cast('decimal(8,2)');(-{decimal});F.round({decimal})",
    "array": "F.array({int}, {int});F.sort_array({array});F.transform({array}, lambda x: x + {int});"
    "F.concat({array}, {array});F.filter({array}, lambda x: x.isNotNull())",
    "struct": "F.struct({int}.alias('p'), {string}.alias('q'));{struct}.withField('p', {int})",
}
TEXT_TEMPLATES = {
    "int": ["{int} + 1", "abs({int})", "size({array})", "{struct}.p", "CASE WHEN {boolean} THEN {int} END"],
    "string": ["upper({string})", "{string} || 'x'", "CAST({int} AS STRING)", "to_json(struct({int}))"],
    "boolean": ["{int} > 1", "{string} IS NULL", "{long} IN (1, 2)", "exists({array}, a -> a = 1)"],
}
AGGREGATES = [
    ("F.count('*')", "long"),
    ("F.count({string})", "long"),
    ("F.countDistinct({int})", "long"),
    ("F.sum({int})", "long"),
    ("F.sum({decimal})", "decimal"),
    ("F.avg({long})", "double"),
    ("F.min({string})", "string"),
    ("F.max({date})", "date"),
    ("(F.max({int}) + 1)", "int"),
    ("F.sort_array(F.collect_list({int}))", "array"),
]
JOIN_TYPES = ["inner", "inner", "left", "left", "right", "full", "semi", "anti"]
CHAIN_LENGTH = 500
CHAIN_PERIOD = 250


@dataclass(frozen=True)
class Column:
    """name is None if Spark derives it. Each of references is Python code for the column."""

    name: str | None
    kind: str
    references: tuple[str, ...] = ()


@dataclass
class Frame:
    variable: str
    columns: list[Column]
    join_count: int = 0
    dropped_columns: list[Column] = field(default_factory=list)


def quote_name(name: str) -> str:
    return name if name.isalpha() else f"`{name}`"


class Operands(dict[str, str]):
    """Generates an operand for each field of a template."""

    def __init__(self, generate_operand: Callable[[str], str]) -> None:
        super().__init__()
        self.generate_operand = generate_operand

    def __missing__(self, kind: str) -> str:
        return self.generate_operand(kind)


class ProgramGenerator:
    """Tracks names only approximately, so some programs have an ambiguous or unknown name."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.random = random.Random(seed)
        self.lines: list[str] = []
        self.frames: list[Frame] = []

    def generate_program(self) -> str:
        """Returns Python code that assigns a DataFrame to the variable result."""
        frame = self.generate_source()
        if self.seed % CHAIN_PERIOD == CHAIN_PERIOD - 1:
            frame = self.generate_chain(frame)
        else:
            steps = [getattr(self, name) for name in sorted(dir(self)) if name.startswith("add_")]
            steps += [self.add_join, self.add_join, self.add_select, self.add_with_column, self.add_filter]
            for _ in range(self.random.randint(2, 7)):
                frame = self.random.choice(steps)(frame)
        return "\n".join([*self.lines, f"result = {frame.variable}"])

    def define_frame(self, code: str, columns: list[Column], source: Frame | None = None) -> Frame:
        variable = f"df{len(self.frames)}"
        self.lines.append(f"{variable} = {code}")
        own_columns = [
            Column(column.name, column.kind, (*column.references[-3:], f"{variable}[{quote_name(column.name)!r}]"))
            if column.name
            else column
            for column in columns
        ]
        self.frames.append(Frame(variable, own_columns, source.join_count if source else 0))
        if source:
            self.frames[-1].dropped_columns = [column for column in source.columns if column not in columns]
        return self.frames[-1]

    def generate_source(self) -> Frame:
        names = self.random.sample(NAMES, self.random.randint(2, 5))
        kinds = ["int", *self.random.choices(KINDS, k=len(names) - 1)]
        rows = [
            "(" + "".join(self.random.choice([*VALUES[kind], "None"]) + ", " for kind in kinds) + ")"
            for _ in range(self.random.randint(0, 7))
        ]
        schema = ", ".join(f"`{name}` {TYPE_NAMES.get(kind, kind)}" for name, kind in zip(names, kinds))
        columns = [Column(name, kind) for name, kind in zip(names, kinds)]
        return self.define_frame(f"spark.createDataFrame([{', '.join(rows)}], {schema!r})", columns)

    def generate_chain(self, frame: Frame) -> Frame:
        """Each call reads an earlier column, and replaces one or adds one."""
        names = [quote_name(str(frame.columns[0].name))]
        self.lines.append(f"chain = {frame.variable}")
        dependent_share = self.random.choice([0.1, 0.5, 1.0])
        replaced_share = self.random.choice([0.0, 0.5, 1.0])
        for index in range(CHAIN_LENGTH):
            source = f"F.col({names[-1] if self.random.random() < dependent_share else self.random.choice(names)!r})"
            value = self.random.choice(["{0} + 1", "F.when({0} > 5, {0} - 7).otherwise({0} * 2 % 9)", "F.abs({0})"])
            names.append(names[-1] if index and self.random.random() < replaced_share else f"c{index}")
            self.lines.append(f"chain = chain.withColumn({names[-1]!r}, {value.format(source)})")
        return self.define_frame("chain", [])

    def select_named(self, frame: Frame, kinds: list[str]) -> list[Column]:
        """Returns the columns with a name, which is usually unique."""
        names = [column.name for column in frame.columns]
        allows_duplicates = self.random.random() < 0.1
        return [
            column
            for column in frame.columns
            if column.name and column.kind in kinds and (allows_duplicates or names.count(column.name) == 1)
        ]

    def sample_columns(self, columns: list[Column], max_count: int) -> list[Column]:
        return self.random.sample(columns, min(len(columns), self.random.randint(1, max_count)))

    def generate_reference(self, column: Column, columns: list[Column]) -> str:
        is_unique = [other.name for other in columns].count(column.name) == 1
        if self.random.random() < (0.5 if is_unique else 0.1):
            name = quote_name(str(column.name))
            return f"F.col({name.upper() if self.random.random() < 0.1 else name!r})"
        return self.random.choice(
            column.references[:-1] if not is_unique and column.references[1:] else column.references
        )

    def generate_value(self, columns: list[Column], kind: str, depth: int = 2) -> str:
        candidates = [column for column in columns if column.name and column.kind == kind]
        if candidates and (depth <= 0 or self.random.random() < 0.5):
            return self.generate_reference(self.random.choice(candidates), columns)
        if depth <= 0 and kind in SCALAR_KINDS:
            return f"F.lit({self.random.choice(VALUES[kind])})"
        operands = Operands(lambda operand_kind: self.generate_value(columns, operand_kind, depth - 1))
        templates = TEMPLATES[kind].split(";")
        if depth <= 0:
            return templates[0].format_map(operands)
        templates += [f"F.when({{boolean}}, {{{kind}}}).otherwise({{{kind}}})", f"F.coalesce({{{kind}}}, {{{kind}}})"]
        return self.random.choice(templates).format_map(operands)

    def generate_text(self, frame: Frame, kind: str) -> str:
        def generate_operand(operand_kind: str) -> str:
            columns = self.select_named(frame, [operand_kind])
            if not columns:
                return f"CAST(NULL AS {TYPE_NAMES.get(operand_kind, operand_kind)})"
            return quote_name(str(self.random.choice(columns).name))

        return self.random.choice(TEXT_TEMPLATES[kind]).format_map(Operands(generate_operand))

    def generate_item(self, code: str, kind: str) -> tuple[str, Column]:
        if self.random.random() < 0.3:
            return code, Column(None, kind)
        name = self.random.choice(NAMES)
        return f"{code}.alias({name!r})", Column(name, kind)

    def generate_aggregate(self, frame: Frame) -> tuple[str, str]:
        template, kind = self.random.choice(AGGREGATES)
        return template.format_map(Operands(lambda operand: self.generate_value(frame.columns, operand, 1))), kind

    def add_select(self, frame: Frame) -> Frame:
        named = [column for column in frame.columns if column.name]
        items = [(self.generate_reference(column, frame.columns), column) for column in self.sample_columns(named, 4)]
        for kind in self.random.choices(KINDS, k=self.random.randint(1, 2)):
            items.append(self.generate_item(self.generate_value(frame.columns, kind), kind))
        star = self.random.choice(["", "", "", "", "'*', ", f"{frame.variable}['*'], "])
        columns = (frame.columns if star else []) + [column for _, column in items]
        return self.define_frame(
            f"{frame.variable}.select({star}{', '.join(code for code, _ in items)})", columns, frame
        )

    def add_select_text(self, frame: Frame) -> Frame:
        kind = self.random.choice(list(TEXT_TEMPLATES))
        name = self.random.choice([*NAMES, None, None, None])
        text = self.generate_text(frame, kind) + (f" AS `{name}`" if name else "")
        return self.define_frame(
            f"{frame.variable}.selectExpr('*', {text!r})", [*frame.columns, Column(name, kind)], frame
        )

    def assign_column(self, frame: Frame, code: str, kind: str) -> Frame:
        added = Column(self.random.choice(NAMES), kind)
        columns = [added if column.name == added.name else column for column in frame.columns]
        columns += [] if added in columns else [added]
        return self.define_frame(f"{frame.variable}.withColumn({added.name!r}, {code})", columns, frame)

    def add_with_column(self, frame: Frame) -> Frame:
        kind = self.random.choice(KINDS)
        return self.assign_column(frame, self.generate_value(frame.columns, kind), kind)

    def add_generator(self, frame: Frame) -> Frame:
        array = self.generate_value(frame.columns, "array")
        if self.random.random() < 0.5:
            return self.assign_column(frame, f"F.{self.random.choice(['explode', 'explode_outer'])}({array})", "int")
        columns = [*frame.columns, Column("pos", "int"), Column("col", "int")]
        return self.define_frame(f"{frame.variable}.select('*', F.posexplode({array}))", columns, frame)

    def add_struct_star(self, frame: Frame) -> Frame:
        structs = self.select_named(frame, ["struct"])
        if not structs:
            return frame
        code = f"{frame.variable}.select('*', {quote_name(str(structs[0].name)) + '.*'!r})"
        return self.define_frame(code, [*frame.columns, Column("p", "int"), Column("q", "string")], frame)

    def add_window(self, frame: Frame) -> Frame:
        key, order, value = (self.generate_value(frame.columns, kind, 1) for kind in ["boolean", "int", "long"])
        window = f"Window.partitionBy({key}).orderBy({order}{self.random.choice(['', '.desc()'])})"
        call = self.random.choice(
            [
                f"F.rank().over({window})",
                f"F.dense_rank().over({window})",
                f"F.sum({value}).over({window})",
                f"F.max({value}).over({window}.rangeBetween(-1, 2))",
                f"F.count({value}).over(Window.partitionBy({key}))",
            ]
        )
        code, column = self.generate_item(call, "int" if "rank()" in call else "long")
        return self.define_frame(f"{frame.variable}.select('*', {code})", [*frame.columns, column], frame)

    def add_filter(self, frame: Frame) -> Frame:
        condition = self.generate_value(frame.columns + frame.dropped_columns, "boolean")
        if self.random.random() < 0.25:
            condition = repr(self.generate_text(frame, "boolean"))
        elif self.random.random() < 0.5:
            condition = f"F.coalesce({condition}, F.lit(True))"
        return self.define_frame(f"{frame.variable}.filter({condition})", frame.columns, frame)

    def add_drop(self, frame: Frame) -> Frame:
        target = self.random.choice(frame.columns)
        if not target.name or len({column.name for column in frame.columns}) < 2:
            return frame
        argument = self.random.choice([repr(target.name), self.generate_reference(target, frame.columns)])
        columns = [
            column
            for column in frame.columns
            if column is not target and (column.name != target.name or argument != repr(target.name))
        ]
        return self.define_frame(f"{frame.variable}.drop({argument})", columns, frame)

    def add_renaming(self, frame: Frame) -> Frame:
        if self.random.random() < 0.3 and len(frame.columns) <= len(NAMES):
            names = self.random.sample(NAMES, len(frame.columns))
            columns = [Column(name, column.kind) for name, column in zip(names, frame.columns)]
            return self.define_frame(f"{frame.variable}.toDF(*{names!r})", columns, frame)
        old_name, new_name = self.random.choice(frame.columns).name or "unknown", self.random.choice(NAMES)
        columns = [Column(new_name, column.kind) if column.name == old_name else column for column in frame.columns]
        return self.define_frame(f"{frame.variable}.withColumnRenamed({old_name!r}, {new_name!r})", columns, frame)

    def add_alias(self, frame: Frame) -> Frame:
        alias = f"t{len(self.frames)}"
        columns = [
            Column(column.name, column.kind, (f"F.col({alias + '.' + quote_name(column.name)!r})",) * 2)
            if column.name
            else column
            for column in frame.columns
        ]
        aliased = self.define_frame(f"{frame.variable}.alias({alias!r})", columns, frame)
        aliased.dropped_columns = []
        return aliased

    def add_join(self, left: Frame) -> Frame:
        right = self.random.choice(self.frames) if self.random.random() < 0.6 else self.generate_source()
        if left.join_count + right.join_count >= 2:
            return left
        if self.random.random() < (0.8 if left is right else 0.3):
            left, right = self.add_alias(left), self.add_alias(right)
        join_type = self.random.choice(JOIN_TYPES)
        right_columns = [] if join_type in ["semi", "anti"] else right.columns
        keys = [
            column
            for column in self.select_named(left, SCALAR_KINDS)
            if (column.name, column.kind) in [(other.name, other.kind) for other in right.columns]
        ]
        if keys and self.random.random() < 0.5:
            keys = self.sample_columns(keys, 2)
            names = [key.name for key in keys]
            condition = repr(names)
            columns = keys + [column for column in left.columns + right_columns if column.name not in names]
        else:
            sides = [self.select_named(frame, ["int", "long"]) for frame in [left, right]]
            operands = [
                self.random.choice(self.random.choice(side).references[-2:]) if side else "F.lit(1)" for side in sides
            ]
            condition = f" {self.random.choice(['==', '==', '==', '<='])} ".join(operands)
            columns = left.columns + right_columns
        joined = self.define_frame(f"{left.variable}.join({right.variable}, {condition}, {join_type!r})", columns, left)
        joined.join_count = left.join_count + right.join_count + 1
        joined.dropped_columns += [column for column in right_columns if column not in columns]
        return joined

    def add_aggregation(self, frame: Frame) -> Frame:
        keys = self.sample_columns(self.select_named(frame, SCALAR_KINDS), 2)
        key_code = ", ".join(self.generate_reference(key, frame.columns) for key in keys)
        items = [self.generate_item(*self.generate_aggregate(frame)) for _ in range(self.random.randint(1, 3))]
        item_code = ", ".join(code for code, _ in items)
        method = self.random.choice(["groupBy", "groupBy", "groupBy", "rollup", "cube", "pivot", "select"])
        if method == "select" or not keys:
            return self.define_frame(f"{frame.variable}.select({item_code})", [column for _, column in items])
        if method == "pivot":
            pivot = self.generate_value(frame.columns, "int", 1)
            item_code = item_code.replace("F.count('*')", "F.count(F.lit(1))")
            code = f"{frame.variable}.withColumn('p', {pivot}).groupBy({key_code}).pivot('p', [1, 2]).agg({item_code})"
            return self.define_frame(code, keys + [Column(None, column.kind) for _, column in items] * 2)
        code = f"{frame.variable}.{method}({key_code}).agg({item_code})"
        return self.define_frame(code, keys + [column for _, column in items])

    def add_set_operation(self, frame: Frame) -> Frame:
        method = self.random.choice(
            ["union", "unionByName", "intersect", "intersectAll", "subtract", "exceptAll", "missing"]
        )
        if method == "missing":
            other = self.add_select_text(frame)
            code = f"{frame.variable}.unionByName({other.variable}, allowMissingColumns=True)"
            return self.define_frame(
                code, [*frame.columns, Column(other.columns[-1].name, other.columns[-1].kind)], frame
            )
        other = self.add_filter(frame)
        combined = self.define_frame(f"{frame.variable}.{method}({other.variable})", frame.columns, frame)
        combined.columns = [Column(column.name, column.kind, column.references[-1:]) for column in combined.columns]
        return combined

    def add_deduplication(self, frame: Frame) -> Frame:
        keys = self.sample_columns(self.select_named(frame, KINDS), 2)
        if not keys or self.random.random() < 0.5:
            return self.define_frame(f"{frame.variable}.distinct()", frame.columns, frame)
        names = [str(key.name) for key in keys]
        code = f"{frame.variable}.dropDuplicates({names!r}).select({[quote_name(name) for name in names]!r})"
        return self.define_frame(code, keys)

    def add_limit(self, frame: Frame) -> Frame:
        """The sort keys include every column, so ties are equal rows."""
        if len({column.name for column in frame.columns} - {None}) < len(frame.columns):
            code = f"{frame.variable}.toDF(*[f'c{{index}}' for index in range(len({frame.variable}.columns))])"
            frame = self.define_frame(
                code, [Column(f"c{index}", column.kind) for index, column in enumerate(frame.columns)]
            )
        other_keys = f"*[f'`{{name}}`' for name in {frame.variable}.columns]"
        first_key = self.generate_value(frame.columns + frame.dropped_columns, "int", 1)
        direction = self.random.choice(["asc", "desc", "asc_nulls_last", "desc_nulls_first"])
        offset = self.random.choice(["", ".offset(1)"])
        code = f"{frame.variable}.orderBy({first_key}.{direction}(), {other_keys}){offset}.limit(4)"
        return self.define_frame(code, frame.columns, frame)

    def add_missing_values(self, frame: Frame) -> Frame:
        subset = [quote_name(str(column.name)) for column in self.sample_columns(self.select_named(frame, KINDS), 2)]
        arguments = self.random.choice(["", f", subset={subset!r}"]) if subset else ""
        value = self.random.choice(["7", "2.5", "'z'", "True"])
        call = self.random.choice(
            [
                f"fillna({value}{arguments})",
                f"dropna(how={self.random.choice(['any', 'all'])!r}{arguments})",
                f"dropna(thresh=2{arguments})",
                f"replace({self.random.choice(['1, 9', '[2, 3], [None, 4]', repr('a') + ', None'])}{arguments})",
            ]
        )
        return self.define_frame(
            f"{frame.variable}.{call}", [Column(column.name, column.kind) for column in frame.columns]
        )

    def add_view(self, frame: Frame) -> Frame:
        view = f"view_{self.seed}_{len(self.frames)}"
        self.lines.append(f"{frame.variable}.createOrReplaceTempView({view!r})")
        query = f"SELECT * FROM {view} WHERE coalesce({self.generate_text(frame, 'boolean')}, :keeps_nulls)"
        code = self.random.choice([f"spark.table({view!r})", f"spark.sql({query!r}, {{'keeps_nulls': True}})"])
        viewed = self.define_frame(code, [Column(column.name, column.kind) for column in frame.columns])
        viewed.join_count = frame.join_count
        return viewed

    def add_unpivot(self, frame: Frame) -> Frame:
        values = self.sample_columns(self.select_named(frame, ["int", "long"]), 2)
        ids = self.sample_columns(self.select_named(frame, KINDS), 2)
        if not values:
            return frame
        lists = [
            ", ".join(self.generate_reference(column, frame.columns) for column in group) for group in [ids, values]
        ]
        columns = [*ids, Column("s", "string"), Column("v", "long")]
        return self.define_frame(f"{frame.variable}.unpivot([{lists[0]}], [{lists[1]}], 's', 'v')", columns)
