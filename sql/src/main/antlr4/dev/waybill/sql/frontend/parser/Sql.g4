// The SQL dialect: PostgreSQL's query syntax and operator precedence, with DuckDB's extensions.
grammar Sql;

options { caseInsensitive = true; }

// TokenDisambiguator gives the first type to the -> of a lambda.
// Only SparkQueryKeywords produces the other types, so their clauses exist only in the Spark dialect.
// Likewise, only SparkLexer and SparkOperatorTokens produce those of the last two lines.
tokens {
  LAMBDA_ARROW, ARGUMENT_STAR, CLUSTER, FIELD_AS, DISTRIBUTE, FLAT_JOIN, GROUPING_SUFFIX, INLINE_VALUES, LATERAL_VIEW, SORT,
  BIT_AND, BIT_NOT, BIT_OR, BIT_SHIFT, BIT_XOR, CONCATENATION, DIV, LIKE_QUANTIFIER, NULL_SAFE_EQUAL, RLIKE,
  JSON_PATH, SAMPLE_CLAUSE, SPARK_INTERVAL, SPARK_STRING, TYPE_CLOSE, TYPE_OPEN
}

@lexer::members {
  // Comments nest. A recursive rule would take time quadratic in their depth.
  private void skipBlockComment() {
    int depth = 1;
    while (depth > 0 && _input.LA(1) != EOF) {
      boolean opens = _input.LA(1) == '/' && _input.LA(2) == '*';
      if (opens || (_input.LA(1) == '*' && _input.LA(2) == '/')) {
        depth += opens ? 1 : -1;
        getInterpreter().consume(_input);
      }
      getInterpreter().consume(_input);
    }
    if (depth == 0) {
      skip();
    }
  }
}

script: ';'* statement ';'* EOF;

statement
    : query                                                                    # queryStatement
    | EXPLAIN (EXTENDED | FORMATTED)? (ANALYZE? query | modification)          # explain
    | CREATE (OR REPLACE)? (GLOBAL? TEMPORARY | EXTERNAL)? (TABLE | VIEW) (IF NOT EXISTS)? name
      (createdColumns? tableOption* AS? query | ('(' columnDefinitions ')' | likeClause) tableOption* | tableOption+) # create
    | CREATE (OR REPLACE)? TEMPORARY? FUNCTION (IF NOT EXISTS)? name '(' (functionParameter (',' functionParameter)*)? ')'
      (RETURNS (dataType | TABLE ('(' columnDefinitions ')')?))? functionOption* RETURN (query | expression) # createFunction
    | DROP TEMPORARY? FUNCTION (IF EXISTS)? name                               # dropFunction
    | CREATE SCHEMA (IF NOT EXISTS)? name comment? (WITH identifier fileOptions)? # createSchema
    | DROP SCHEMA (IF EXISTS)? name (CASCADE | RESTRICT)?                      # dropSchema
    | ALTER (TABLE | VIEW) source=name RENAME TO target=name                   # renameObject
    | ALTER TABLE name ADD (IF NOT EXISTS)? locatedPartition+                  # addPartitions
    | modification                                                             # modify
    | DROP (TABLE | VIEW) (IF EXISTS)? name PURGE?                             # drop
    | SHOW (TABLES | VIEWS) ((IN | FROM) name)? (LIKE? string)?                # showTables
    | SHOW SCHEMAS ((IN | FROM) identifier)? (LIKE? string)?                   # showSchemas
    | SHOW CURRENT SCHEMA                                                      # showCurrentSchema
    | SHOW (COLUMNS (IN | FROM) name | CREATE TABLE name | TBLPROPERTIES name ('(' propertyKey ')')?
      | PARTITIONS name partitionValues?)                                      # showTable
    | (DESCRIBE | DESC) (TABLE? (EXTENDED | FORMATTED) name | name | QUERY? query) # describe
    | CALL name '(' arguments? ')'                                             # call
    ;

functionParameter: identifier dataType (DEFAULT expression)? comment?;
functionOption: comment | LANGUAGE SQL | NOT? DETERMINISTIC | CONTAINS SQL | READS SQL DATA;

// Writes

modification
    : with? INSERT (INTO | OVERWRITE) TABLE? name partitionValues? (columnNames | BY NAME)? query # insert
    | with? INSERT (INTO | OVERWRITE) LOCAL? DIRECTORY string? tableOption* query # insertDirectory
    | with? DELETE FROM targetTable (USING joinedTable (',' joinedTable)*)? (WHERE expression)? # delete
    | with? UPDATE targetTable SET assignments from? (WHERE expression)?       # update
    | with? MERGE INTO targetTable USING joinedTable (ON expression | USING columnNames)
      mergeClause+ # merge
    | TRUNCATE TABLE? name partitionValues?                                    # truncate
    | ALTER TABLE name DROP (IF EXISTS)? partitionValues PURGE?                # truncate
    | ALTER TABLE name alteration                                              # alterTable
    | COMMENT ON TABLE name IS (string | NULL)                                 # commentOn
    | RESTORE TABLE? name TO? atClause                                         # restore
    | OPTIMIZE name partitionValues?                                           # optimize
    | VACUUM name (RETAIN age=NUMBER TIME_UNIT | BEFORE value)? (RETAIN LAST count=NUMBER)? # vacuum
    ;

alteration
    : ADD PARTITION FIELD partitionField (AS identifier)?                      # addPartitionField
    | DROP PARTITION FIELD partitionField                                      # dropPartitionField
    | REPLACE PARTITION FIELD partitionField WITH partitionField (AS identifier)? # replacePartitionField
    | ADD (COLUMN | COLUMNS)? (IF NOT EXISTS)?
      (addedColumn (',' addedColumn)* | '(' addedColumn (',' addedColumn)* ')') # addColumns
    | DROP TAG (IF EXISTS)? identifier                                         # dropTag
    | DROP (COLUMN | COLUMNS) (IF EXISTS)? (name (',' name)* | '(' name (',' name)* ')') # dropColumns
    | RENAME COLUMN name TO identifier                                         # renameColumn
    | (ALTER | CHANGE) COLUMN? columnChange (',' columnChange)*                # alterColumns
    | CHANGE COLUMN? name identifier dataType comment? columnPosition?         # redefineColumn
    | SET TBLPROPERTIES fileOptions                                            # setProperties
    | UNSET TBLPROPERTIES (IF EXISTS)? '(' propertyKey (',' propertyKey)* ')'  # unsetProperties
    | WRITE (DISTRIBUTED BY PARTITION)?
      (LOCALLY? ORDERED BY (sortItem (',' sortItem)* | '(' sortItem (',' sortItem)* ')') | UNORDERED) # writeOrder
    | WRITE DISTRIBUTED BY PARTITION                                           # writeDistribution
    | (CREATE (OR REPLACE)? | REPLACE) TAG (IF NOT EXISTS)? identifier (AS OF VERSION snapshot=NUMBER)?
      (RETAIN retention=NUMBER TIME_UNIT)?                                     # createTag
    ;

addedColumn: name dataType (NOT? NULL)? comment? columnPosition?;
columnPosition: FIRST | AFTER identifier;
columnChange: name ((SET DATA)? TYPE dataType comment? | comment | (SET | DROP) NOT NULL | columnPosition);

columnDefinitions: columnDefinition (',' columnDefinition)*;
columnDefinition: identifier dataType (NOT? NULL)? comment?;
createdColumns: '(' identifier comment? (',' identifier comment?)* ')';
comment: COMMENT string;
likeClause: LIKE name;

tableOption
    : USING identifier                                                         # formatOption
    | PARTITIONED BY '(' partitionField (',' partitionField)* ')'              # partitionOption
    | (WITH | TBLPROPERTIES) '(' tableProperty (',' tableProperty)* ')'        # propertiesOption
    | CLUSTERED BY columnNames (SORTED BY '(' sortItem (',' sortItem)* ')')? INTO NUMBER identifier # bucketOption
    | comment                                                                  # commentOption
    | LOCATION string                                                          # locationOption
    | OPTIONS fileOptions                                                      # optionsOption
    | STORED AS (identifier | INPUTFORMAT string OUTPUTFORMAT string)          # storedOption
    | ROW FORMAT SERDE string (WITH SERDEPROPERTIES fileOptions)?              # serdeOption
    | ROW FORMAT DELIMITED rowDelimiter*                                       # delimitedOption
    ;

fileOptions: '(' tableProperty (',' tableProperty)* ')';
rowDelimiter: (kind=(FIELDS | LINES) TERMINATED BY | kind=(COLLECTION | MAP) identifier TERMINATED BY | kind=ESCAPED BY | kind=NULL DEFINED AS) string;

partitionField
    : column=identifier (dataType comment?)?
    | transform=identifier '(' (NUMBER ',' column=identifier | column=identifier (',' NUMBER)?) ')'
    ;

tableProperty: propertyKey '='? (string | NUMBER | TRUE | FALSE);
propertyKey: label ('.' label)*;
partitionValues: PARTITION '(' partitionValue (',' partitionValue)* ')';
locatedPartition: partitionValues (LOCATION string)?;
partitionValue: identifier ('=' value)?;
targetTable: name (AS? identifier)?;
assignments: assignment (',' assignment)*;
assignment: name '=' expression;

mergeClause
    : WHEN (MATCHED | NOT MATCHED BY SOURCE) (AND expression)? THEN
      (UPDATE SET ('*' | assignments) | DELETE | DO NOTHING)
    | WHEN NOT MATCHED (BY TARGET)? (AND expression)? THEN
      (INSERT ('*' | columnNames? VALUES '(' expressions ')') | DO NOTHING)
    ;

// Queries

query: with? intersection (setOperator intersection)* (orderBy | distributeBy orderBy?)?
    (limit offset? | offset limit?)?;
distributeBy: DISTRIBUTE BY expressions;
with: WITH RECURSIVE? commonTable (',' commonTable)*;
commonTable: identifier columnNames? (AS (NOT? MATERIALIZED)?)? '(' query ')';
setOperator: (UNION | EXCEPT) (ALL | DISTINCT)? (BY NAME)?;
intersection: queryTerm (intersectOperator queryTerm)*;
intersectOperator: INTERSECT (ALL | DISTINCT)?;

queryTerm
    : (selectClause from? | from selectClause?)
      (WHERE where=expression)? groupBy? (HAVING having=expression)?
      (WINDOW namedWindow (',' namedWindow)*)? (QUALIFY qualify=expression)?   # select
    | VALUES '(' expressions ')' (',' '(' expressions ')')*                    # valuesQuery
    | inlineRows tableAlias?                                                   # inlineQuery
    | TABLE name                                                               # tableQuery
    | '(' query ')'                                                            # nestedQuery
    | PIVOT joinedTable (ON (pivotColumn | value) (',' (pivotColumn | value))*)?
      (USING aliasedExpressions)? pivotGroups?                                 # pivotQuery
    | UNPIVOT joinedTable ON unpivotColumns
      (INTO NAME nameColumn=label (VALUE | VALUES) valueColumns+=label (',' valueColumns+=label)*)? # unpivotQuery
    ;

inlineRows: INLINE_VALUES expression (',' expression)*;
selectClause: SELECT (ALL | DISTINCT (ON '(' expressions ')')?)? selectItem (',' selectItem)* ','?;

selectItem
    : (name '.')? '*' exclude? replace? rename?                                # starItem
    | expression (AS (label | columnNames) | identifier)?                      # expressionItem
    ;
exclude: EXCLUDE (name | '(' name (',' name)* ')') | EXCEPT '(' name (',' name)* ')';
replace: REPLACE (replacement | '(' replacement (',' replacement)* ')');
replacement: expression AS label;
rename: RENAME (renaming | '(' renaming (',' renaming)* ')');
renaming: name AS label;

groupBy: GROUP BY (ALL | groupingElement (',' groupingElement)* ','? groupingSuffix?);
groupingSuffix: GROUPING_SUFFIX (ROLLUP | CUBE | SETS '(' groupingElement (',' groupingElement)* ')');
groupingElement
    : '(' ')'                                                                  # emptyGrouping
    | ROLLUP '(' expressions ')'                                               # rollup
    | CUBE '(' expressions ')'                                                 # cube
    | GROUPING SETS '(' groupingElement (',' groupingElement)* ')'             # groupingSets
    | expression                                                               # simpleGrouping
    ;

orderBy: (ORDER | SORT | CLUSTER) BY (ALL sortOrder | sortItem (',' sortItem)*);
sortItem: expression sortOrder;
sortOrder: (ASC | DESC)? (NULLS (FIRST | LAST))?;
limit: LIMIT (ALL | expression) | FETCH (FIRST | NEXT) expression? (ROW | ROWS) (ONLY | WITH TIES);
offset: OFFSET expression (ROW | ROWS)?;

// FROM

from: FROM joinedTable (',' joinedTable)*;
joinedTable: table joinClause*;
joinClause
    : CROSS JOIN table
    | NATURAL joinKind JOIN table
    | ASOF? joinKind JOIN joinedTable (ON expression | USING columnNames)
    | (CROSS | NATURAL? joinKind) FLAT_JOIN table (ON expression | USING columnNames)?
    | lateralView
    ;
lateralView
    : LATERAL_VIEW VIEW OUTER? function=identifier '(' arguments? ')' alias=identifier?
      (AS? columns+=identifier (',' columns+=identifier)*)?
    ;
joinKind: INNER? | (LEFT | RIGHT | FULL) OUTER? | LEFT? (SEMI | ANTI);

table
    : name (tableAlias? atClause? | atClause tableAlias)                       # namedTable
    | LATERAL? functionSchema? identifier '(' arguments? ')' (WITH ORDINALITY)? tableAlias?    # functionTable
    | LATERAL? '(' query ')' tableAlias?                                       # derivedTable
    | '(' joinedTable ')' tableAlias?                                          # nestedTable
    | inlineRows tableAlias?                                                   # inlineTable
    | table SAMPLE_CLAUSE '(' (value unit=(PERCENT | ROWS) | BUCKET bucket=NUMBER OUT OF count=NUMBER) ')'
      (REPEATABLE '(' seed=value ')')? tableAlias?                             # sampledTable
    | table PIVOT '(' aliasedExpressions FOR pivotColumn+ pivotGroups? ')' tableAlias? # pivotTable
    | table UNPIVOT ((INCLUDE | EXCLUDE) NULLS)? '(' (valueColumn=label | columnNames)
      FOR nameColumn=label IN '(' unpivotColumns ')' ')' tableAlias?           # unpivotTable
    ;
tableAlias: AS? identifier columnNames?;
atClause: AT '(' identifier '=>' expression ')' | FOR? identifier AS OF value;
columnNames: '(' identifier (',' identifier)* ')';

pivotColumn: value IN '(' (query | aliasedExpressions) ')';
pivotGroups: GROUP BY name (',' name)*;
unpivotColumns: '*' exclude? | COLUMNS '(' '*' exclude? ')' | aliasedExpressions;
aliasedExpressions: aliasedExpression (',' aliasedExpression)* ','?;
aliasedExpression: expression (AS label | identifier)?;

// Expressions. AND and OR are lists, so that a long chain does not nest.

expressions: expression (',' expression)* ','?;
expression: conjunction (OR conjunction)*;
conjunction: predicate (AND predicate)*;

predicate
    : value                                                                    # valuePredicate
    | predicate NOT? BETWEEN SYMMETRIC? value AND value                        # between
    | predicate NOT? IN '(' (query | expressions) ')'                          # in
    | predicate NOT? IN (list | name)                                          # inList
    | predicate NOT? (LIKE | ILIKE | RLIKE | SIMILAR TO) value (ESCAPE value)? # like
    | predicate NOT? (LIKE | ILIKE) LIKE_QUANTIFIER '(' expressions ')'        # quantifiedLike
    | predicate comparator (ANY | SOME | ALL) '(' (query | expression) ')'     # quantified
    | predicate comparator predicate                                           # comparison
    | predicate IS NOT? DISTINCT FROM predicate                                # distinctFrom
    | predicate (IS NOT? (NULL | UNKNOWN) | ISNULL | NOTNULL | NOT NULL)       # nullTest
    | predicate IS NOT? (TRUE | FALSE)                                         # truthTest
    | NOT predicate                                                            # negation
    ;
comparator: '=' | '==' | '<>' | '!=' | '<' | '<=' | '>' | '>=' | NULL_SAFE_EQUAL;

value
    : NUMBER                                                                   # numberLiteral
    | string                                                                   # stringLiteral
    | (TRUE | FALSE)                                                           # booleanLiteral
    | NULL                                                                     # nullLiteral
    | INTERVAL (string TIME_UNIT? | (sign='-'? NUMBER | '(' expression ')') TIME_UNIT) # intervalLiteral
    | SPARK_INTERVAL (intervalPart+ | string)                                  # multiUnitInterval
    | typeName string                                                          # typedLiteral
    | PARAMETER                                                                # parameter
    | '(' query ')'                                                            # scalarSubquery
    | ARRAY '(' query ')'                                                      # listSubquery
    | list                                                                     # listLiteral
    | '{' structEntry (',' structEntry)* ','? '}'                              # structLiteral
    | MAP '{' (mapEntry (',' mapEntry)* ','?)? '}'                             # mapLiteral
    | ROW? '(' expressions ')'                                                 # parenthesized
    | EXISTS '(' query ')'                                                     # exists
    | CASE operand=expression? whenClause+ (ELSE otherwise=expression)? END    # case
    | (CAST | TRY_CAST) '(' expression AS dataType ')'                         # cast
    | EXTRACT '(' label FROM expression ')'                                    # extract
    | POSITION '(' value IN value ')'                                          # position
    | TRIM '(' (BOTH | LEADING | TRAILING)? (characters=expression? FROM)? expressions ')' # trim
    | (SUBSTRING | OVERLAY) '(' input=expression (PLACING placing=expression)?
      (FROM first=expression (FOR length=expression)? | FOR length=expression) ')' # substring
    | functionSchema? functionName '(' ('*' | (ALL | DISTINCT)? arguments)? orderBy? nullTreatment? ')'
      withinGroup? filterClause? (nullTreatment? over)?                        # functionCall
    | name                                                                     # columnReference
    | value '.' label                                                          # fieldAccess
    | value JSON_PATH                                                          # jsonPath
    | value '[' first=expression? (COLON last=expression? (COLON step=expression?)?)? ']' # subscript
    | value '::' dataType                                                      # postfixCast
    | operator=('-' | '+' | BIT_NOT) value                                     # unary
    | value AT TIME ZONE value                                                 # atTimeZone
    | value operator=('^' | '**') value                                        # binary
    | value operator=('*' | '/' | '//' | '%' | DIV) value                      # binary
    | value operator=('+' | '-' | CONCATENATION) value                         # binary
    | value operator=BIT_SHIFT value                                           # binary
    | value operator=BIT_AND value                                             # binary
    | value operator=BIT_XOR value                                             # binary
    | value operator=BIT_OR value                                              # binary
    | operator=('~' | '@') value                                               # unary
    | value operator=('||' | '&' | '|' | '<<' | '>>' | '^@' | '~' | MATCH_OPERATOR
      | ARROW | '->>' | '@>' | '<@' | '&&') value                              # binary
    ;

intervalPart: sign=('+' | '-')? (NUMBER | string) TIME_UNIT (TO TIME_UNIT)?;
whenClause: WHEN expression THEN expression;
functionSchema: identifier '.';
functionName: identifier | LEFT | RIGHT;
arguments: argument (',' argument)* ','?;
argument: (lambdaParameters | label (':=' | '=>'))? expression (FIELD_AS field=identifier)? | (name '.')? ARGUMENT_STAR;
lambdaParameters
    : LAMBDA identifier (',' identifier)* COLON
    | (identifier | '(' identifier (',' identifier)* ')') LAMBDA_ARROW
    ;
list: ARRAY? '[' (expressions comprehension?)? ']';
comprehension: FOR identifier (',' identifier)? IN source=expression (IF condition=expression)?;
structEntry: label COLON expression;
mapEntry: expression COLON expression;
nullTreatment: (IGNORE | RESPECT) NULLS;
withinGroup: WITHIN GROUP '(' orderBy ')';
filterClause: FILTER '(' WHERE? expression ')';

over: OVER (identifier | windowDefinition);
namedWindow: identifier AS windowDefinition;
windowDefinition: '(' identifier?? ((PARTITION | DISTRIBUTE | CLUSTER) BY expressions)? orderBy? frame? ')';
frame
    : (ROWS | RANGE | GROUPS) (BETWEEN frameBound AND frameBound | frameBound)
      (EXCLUDE (CURRENT ROW | GROUP | TIES | NO OTHERS))?
    ;
frameBound: CURRENT ROW | (UNBOUNDED | value) (PRECEDING | FOLLOWING);

dataType: (structType | mapType | scalarType) listSuffix* | angleType | intervalType;
intervalType: SPARK_INTERVAL TIME_UNIT (TO TIME_UNIT)?;
angleType
    : ARRAY TYPE_OPEN dataType TYPE_CLOSE
    | MAP TYPE_OPEN dataType ',' dataType TYPE_CLOSE
    | STRUCT TYPE_OPEN label COLON? dataType (NOT NULL)? comment? (',' label COLON? dataType (NOT NULL)? comment?)* TYPE_CLOSE
    ;
structType: (STRUCT | ROW) '(' label dataType (',' label dataType)* ')';
mapType: MAP '(' dataType ',' dataType ')';
listSuffix: '[' ']';
scalarType: typeName ('(' NUMBER (',' NUMBER)? ')' timeZone?)?;
typeName: identifier (PRECISION | VARYING | timeZone)?;
timeZone: (WITH | WITHOUT) TIME ZONE;

// Names

string: STRING | ESCAPE_STRING | DOLLAR_STRING | SPARK_STRING+;
name: identifier ('.' label)*;
label: identifier | reservedWord | STRING | SPARK_STRING;

identifier
    : IDENTIFIER | QUOTED_IDENTIFIER | TIME_UNIT
    | ANALYZE | ARRAY | AT | BY | CUBE | CURRENT | DROP | ESCAPE | EXCLUDE | EXPLAIN | EXTRACT
    | FILTER | FIRST | FOLLOWING | GROUPING | GROUPS | IF | IGNORE | INTERVAL | LAST | MATERIALIZED
    | NAME | NEXT | NO | NULLS | OTHERS | OVER | OVERLAY | PARTITION | POSITION | PRECEDING
    | PRECISION | RANGE | RECURSIVE | RENAME | REPLACE | RESPECT | ROLLUP | ROW | ROWS | SETS
    | SHOW | SUBSTRING | TABLES | TIES | TIME | TRIM | UNBOUNDED | UNKNOWN | VALUES | VARYING | VIEW
    | WITHIN | WITHOUT | ZONE
    | COLUMNS | INCLUDE | LAMBDA | MAP | ORDINALITY | STRUCT | VALUE
    | ADD | ALTER | COLUMN | DELETE | DO | INSERT | MATCHED | MERGE | NOTHING | OPTIMIZE
    | OVERWRITE | PARTITIONED | RETAIN | SET | SOURCE | TARGET | TBLPROPERTIES | TEMPORARY
    | TRUNCATE | UPDATE | VACUUM | CASCADE | COMMENT | GLOBAL | RESTRICT | SCHEMA
    | COLLECTION | DEFINED | DELIMITED | DIRECTORY | ESCAPED | EXTERNAL | FIELDS | FORMAT | INPUTFORMAT | LINES | LOCAL
    | LOCATION | OPTIONS | OUTPUTFORMAT | PURGE | SERDE | SERDEPROPERTIES | STORED | TERMINATED
    | AFTER | BEFORE | CALL | CHANGE | DATA | EXTENDED | FIELD | FORMATTED | OF | ORDERED | PARTITIONS | QUERY | RESTORE
    | SCHEMAS | TAG | TYPE | UNORDERED | UNSET | VERSION | VIEWS | WRITE
    | BUCKET | CONTAINS | DEFAULT | DETERMINISTIC | FUNCTION | LANGUAGE | OUT | PERCENT | READS | REPEATABLE | RETURN
    | RETURNS | SQL | CLUSTERED | DISTRIBUTED | LOCALLY | SORTED
    ;

reservedWord
    : ALL | AND | ANTI | ANY | AS | ASC | BETWEEN | BOTH | CASE | CAST | CREATE | CROSS | DESC
    | DESCRIBE | DISTINCT | ELSE | END | EXCEPT | EXISTS | FALSE | FETCH | FOR | FROM | FULL | GROUP
    | HAVING | ILIKE | IN | INNER | INTERSECT | IS | ISNULL | JOIN | LATERAL | LEADING | LEFT | LIKE
    | LIMIT | NATURAL | NOT | NOTNULL | NULL | OFFSET | ON | ONLY | OR | ORDER | OUTER | PLACING
    | QUALIFY | RIGHT | SELECT | SEMI | SIMILAR | SOME | SYMMETRIC | TABLE | THEN | TO | TRAILING
    | TRUE | TRY_CAST | UNION | USING | WHEN | WHERE | WINDOW | WITH | UNSUPPORTED_KEYWORD
    | ASOF | INTO | PIVOT | UNPIVOT
    ;

// Tokens

ALL: 'ALL'; ANALYZE: 'ANALYZE'; AND: 'AND'; ANTI: 'ANTI'; ANY: 'ANY'; ARRAY: 'ARRAY'; AS: 'AS';
ASC: 'ASC'; AT: 'AT'; BETWEEN: 'BETWEEN'; BOTH: 'BOTH'; BY: 'BY'; CASE: 'CASE'; CAST: 'CAST';
CREATE: 'CREATE'; CROSS: 'CROSS'; CUBE: 'CUBE'; CURRENT: 'CURRENT'; DESC: 'DESC';
DESCRIBE: 'DESCRIBE'; DISTINCT: 'DISTINCT'; DROP: 'DROP'; ELSE: 'ELSE'; END: 'END';
ESCAPE: 'ESCAPE'; EXCEPT: 'EXCEPT'; EXCLUDE: 'EXCLUDE'; EXISTS: 'EXISTS'; EXPLAIN: 'EXPLAIN';
EXTRACT: 'EXTRACT'; FALSE: 'FALSE'; FETCH: 'FETCH'; FILTER: 'FILTER'; FIRST: 'FIRST';
FOLLOWING: 'FOLLOWING'; FOR: 'FOR'; FROM: 'FROM'; FULL: 'FULL'; GROUP: 'GROUP';
GROUPING: 'GROUPING'; GROUPS: 'GROUPS'; HAVING: 'HAVING'; IF: 'IF'; IGNORE: 'IGNORE';
ILIKE: 'ILIKE'; IN: 'IN'; INNER: 'INNER'; INTERSECT: 'INTERSECT'; INTERVAL: 'INTERVAL'; IS: 'IS';
ISNULL: 'ISNULL'; JOIN: 'JOIN'; LAST: 'LAST'; LATERAL: 'LATERAL'; LEADING: 'LEADING'; LEFT: 'LEFT';
LIKE: 'LIKE'; LIMIT: 'LIMIT'; MATERIALIZED: 'MATERIALIZED'; NAME: 'NAME'; NATURAL: 'NATURAL';
NEXT: 'NEXT'; NO: 'NO'; NOT: 'NOT'; NOTNULL: 'NOTNULL'; NULL: 'NULL'; NULLS: 'NULLS';
OFFSET: 'OFFSET'; ON: 'ON'; ONLY: 'ONLY'; OR: 'OR'; ORDER: 'ORDER'; OTHERS: 'OTHERS';
OUTER: 'OUTER'; OVER: 'OVER'; OVERLAY: 'OVERLAY'; PARTITION: 'PARTITION'; PLACING: 'PLACING';
POSITION: 'POSITION'; PRECEDING: 'PRECEDING'; PRECISION: 'PRECISION'; QUALIFY: 'QUALIFY';
RANGE: 'RANGE'; RECURSIVE: 'RECURSIVE'; RENAME: 'RENAME'; REPLACE: 'REPLACE'; RESPECT: 'RESPECT';
RIGHT: 'RIGHT'; ROLLUP: 'ROLLUP'; ROW: 'ROW'; ROWS: 'ROWS'; SELECT: 'SELECT'; SEMI: 'SEMI';
SETS: 'SETS'; SHOW: 'SHOW'; SIMILAR: 'SIMILAR'; SOME: 'SOME'; SUBSTRING: 'SUBSTRING';
SYMMETRIC: 'SYMMETRIC'; TABLE: 'TABLE'; TABLES: 'TABLES'; THEN: 'THEN'; TIES: 'TIES'; TIME: 'TIME';
TO: 'TO'; TRAILING: 'TRAILING'; TRIM: 'TRIM'; TRUE: 'TRUE'; TRY_CAST: 'TRY_CAST';
UNBOUNDED: 'UNBOUNDED'; UNION: 'UNION'; UNKNOWN: 'UNKNOWN'; USING: 'USING'; VALUES: 'VALUES';
VARYING: 'VARYING'; VIEW: 'VIEW'; WHEN: 'WHEN'; WHERE: 'WHERE'; WINDOW: 'WINDOW'; WITH: 'WITH';
WITHIN: 'WITHIN'; WITHOUT: 'WITHOUT'; ZONE: 'ZONE';

// The keywords of writes.
ADD: 'ADD'; ALTER: 'ALTER'; COLUMN: 'COLUMN'; DELETE: 'DELETE';
DO: 'DO'; INSERT: 'INSERT'; MATCHED: 'MATCHED';
MERGE: 'MERGE'; NOTHING: 'NOTHING'; OPTIMIZE: 'OPTIMIZE'; OVERWRITE: 'OVERWRITE';
PARTITIONED: 'PARTITIONED'; RETAIN: 'RETAIN'; SET: 'SET'; SOURCE: 'SOURCE';
TARGET: 'TARGET'; TBLPROPERTIES: 'TBLPROPERTIES'; TEMPORARY: 'TEMP' 'ORARY'?; TRUNCATE: 'TRUNCATE';
UPDATE: 'UPDATE'; VACUUM: 'VACUUM';
CASCADE: 'CASCADE'; COMMENT: 'COMMENT'; GLOBAL: 'GLOBAL'; RESTRICT: 'RESTRICT';
SCHEMA: 'SCHEMA' | 'DATABASE' | 'NAMESPACE';
ASOF: 'ASOF'; COLUMNS: 'COLUMNS'; INCLUDE: 'INCLUDE'; INTO: 'INTO'; LAMBDA: 'LAMBDA'; MAP: 'MAP';
ORDINALITY: 'ORDINALITY'; PIVOT: 'PIVOT'; STRUCT: 'STRUCT'; UNPIVOT: 'UNPIVOT'; VALUE: 'VALUE';

// The keywords of paths and of Hive's tables.
COLLECTION: 'COLLECTION'; DEFINED: 'DEFINED'; DELIMITED: 'DELIMITED'; DIRECTORY: 'DIRECTORY'; ESCAPED: 'ESCAPED';
EXTERNAL: 'EXTERNAL'; FIELDS: 'FIELDS'; FORMAT: 'FORMAT'; INPUTFORMAT: 'INPUTFORMAT'; LINES: 'LINES'; LOCAL: 'LOCAL';
LOCATION: 'LOCATION'; OPTIONS: 'OPTIONS'; OUTPUTFORMAT: 'OUTPUTFORMAT'; PURGE: 'PURGE'; SERDE: 'SERDE';
SERDEPROPERTIES: 'SERDEPROPERTIES'; STORED: 'STORED'; TERMINATED: 'TERMINATED';

// The keywords that change and inspect a table.
AFTER: 'AFTER'; BEFORE: 'BEFORE'; CALL: 'CALL'; CHANGE: 'CHANGE'; DATA: 'DATA'; EXTENDED: 'EXTENDED'; FIELD: 'FIELD';
FORMATTED: 'FORMATTED'; OF: 'OF'; ORDERED: 'ORDERED'; PARTITIONS: 'PARTITIONS'; QUERY: 'QUERY'; RESTORE: 'RESTORE';
SCHEMAS: 'SCHEMAS' | 'DATABASES' | 'NAMESPACES'; TAG: 'TAG'; TYPE: 'TYPE'; UNORDERED: 'UNORDERED'; UNSET: 'UNSET';
VERSION: 'VERSION'; VIEWS: 'VIEWS'; WRITE: 'WRITE';
CLUSTERED: 'CLUSTERED'; DISTRIBUTED: 'DISTRIBUTED'; LOCALLY: 'LOCALLY'; SORTED: 'SORTED';

// The keywords of functions and samples.
BUCKET: 'BUCKET'; CONTAINS: 'CONTAINS'; DEFAULT: 'DEFAULT'; DETERMINISTIC: 'DETERMINISTIC'; FUNCTION: 'FUNCTION';
LANGUAGE: 'LANGUAGE'; OUT: 'OUT'; PERCENT: 'PERCENT'; READS: 'READS'; REPEATABLE: 'REPEATABLE'; RETURN: 'RETURN';
RETURNS: 'RETURNS'; SQL: 'SQL';

// Reserved, so that they are refused by name instead of being read as aliases.
UNSUPPORTED_KEYWORD: 'COLLATE' | 'POSITIONAL' | 'TABLESAMPLE';

TIME_UNIT
    : ('DECADE' | 'YEAR' | 'QUARTER' | 'MONTH' | 'WEEK' | 'DAY' | 'HOUR' | 'MINUTE'
      | ('MILLI' | 'MICRO')? 'SECOND') 'S'?
    | 'CENTURY' | 'CENTURIES' | 'MILLENNIUM' | 'MILLENNIA'
    ;

ARROW: '->';
COLON: ':';
MATCH_OPERATOR: '!'? '~' '~'? '*'?;
NUMBER: (DIGITS ('.' DIGITS?)? | '.' DIGITS) ('E' [+-]? DIGITS)?;
STRING: '\'' (~'\'' | '\'\'')* '\'';
ESCAPE_STRING: 'E\'' (~['\\] | '\\' . | '\'\'')* '\'';
DOLLAR_STRING: '$$' .*? '$$';
QUOTED_IDENTIFIER: '"' (~'"' | '""')+ '"';
IDENTIFIER: WORD;
PARAMETER: [:$] WORD | '$' [0-9]+ | '?';

LINE_COMMENT: '--' ~[\r\n]* -> skip;
UNTERMINATED_COMMENT: '/*' { skipBlockComment(); };
WHITESPACE: [\p{White_Space}\uFEFF\u200B]+ -> skip;
UNTERMINATED_QUOTE: '\'' (~'\'' | '\'\'')* | '"' (~'"' | '""')* | '$$' ('$'? ~'$')*;
UNEXPECTED_CHARACTER: .;

fragment DIGITS: [0-9]+ ('_' [0-9]+)*;
fragment WORD options { caseInsensitive = false; }: [\p{L}_] [\p{L}\p{M}\p{N}_$]*;
