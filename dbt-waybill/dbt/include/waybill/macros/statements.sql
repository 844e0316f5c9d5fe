{% macro waybill_refuse_if(condition, feature) %}
  {% if condition %}
    {% do exceptions.raise_compiler_error('dbt-waybill does not support ' ~ feature) %}
  {% endif %}
{% endmacro %}

{# Returns a configuration value that may be absent, a string or a list, as a list. #}
{% macro waybill_get_list(key) %}
  {% set value = config.get(key) or [] %}
  {{ return([value] if value is string else value) }}
{% endmacro %}

{# Without sessions, a temporary table is an ordinary one that its materialization drops. #}
{% macro waybill__create_table_as(temporary, relation, compiled_code, language='sql') %}
  {#- The first build of a table with history must not replace one that a concurrent command has created. #}
  {%- set is_first_build = not temporary and config.get('materialized') in ['incremental', 'snapshot']
    and relation.identifier == this.identifier and not should_full_refresh() and load_cached_relation(relation) is none %}
  create {{ 'table' if is_first_build else 'or replace table' }} {{ relation.render() }}
  using {{ 'parquet' if config.get('file_format', 'parquet') == 'parquet' else 'iceberg' }}
  {% if not temporary and config.get('partition_by') %}
    partitioned by ({{ waybill_get_list('partition_by') | join(', ') }})
  {% endif %}
  {% if not temporary and config.get('tblproperties') %}
    tblproperties (
      {% for key, value in config.get('tblproperties').items() %}
        '{{ escape_single_quotes(key) }}' = '{{ escape_single_quotes(value | string) }}'{{ ',' if not loop.last }}
      {% endfor %})
  {% endif %}
  as {{ compiled_code }}
{% endmacro %}

{% macro waybill__create_view_as(relation, sql) %}
  create or replace view {{ relation.render() }} as {{ sql }}
{% endmacro %}

{% macro waybill__drop_relation(relation) %}
  {% do adapter.execute('drop ' ~ (relation.type or 'table') ~ ' if exists ' ~ relation.render()) %}
{% endmacro %}

{% macro waybill__rename_relation(from_relation, to_relation) %}
  {% do adapter.execute('alter ' ~ (from_relation.type or 'table') ~ ' ' ~ from_relation.render() ~ ' rename to ' ~ to_relation.render()) %}
{% endmacro %}

{% macro waybill__current_timestamp() -%} current_timestamp() {%- endmacro %}

{% macro waybill__escape_single_quotes(expression) -%}
  {{ expression | replace('\\', '\\\\') | replace("'", "\\'") }}
{%- endmacro %}

{% macro waybill__snapshot_hash_arguments(args) -%}
  md5(concat_ws('|' {%- for argument in args %}, coalesce(cast({{ argument }} as string), '') {%- endfor %}))
{%- endmacro %}

{% macro waybill__snapshot_string_as_time(timestamp) -%} timestamp '{{ timestamp }}' {%- endmacro %}

{% macro waybill__apply_grants(relation, grant_config, should_revoke) %}
  {% do waybill_refuse_if(grant_config, 'the configuration grants') %}
{% endmacro %}

{% macro waybill__dateadd(datepart, interval, from_date_or_timestamp) -%}
  timestampadd({{ datepart }}, {{ interval }}, {{ from_date_or_timestamp }})
{%- endmacro %}

{# dbt counts the boundaries between the values, and timestampdiff counts whole units. #}
{% macro waybill__datediff(first_date, second_date, datepart) -%}
  timestampdiff({{ datepart }}, date_trunc('{{ datepart }}', {{ first_date }}), date_trunc('{{ datepart }}', {{ second_date }}))
{%- endmacro %}

{% macro waybill__date(year, month, day) -%} make_date({{ year }}, {{ month }}, {{ day }}) {%- endmacro %}

{% macro waybill__array_construct(inputs, data_type) -%}
  {% if inputs %}array({{ inputs | join(', ') }}){% else %}cast(array() as array<{{ data_type }}>){% endif %}
{%- endmacro %}

{% macro waybill__array_concat(array_1, array_2) -%} concat({{ array_1 }}, {{ array_2 }}) {%- endmacro %}

{# Only listagg can order its values. They are hexadecimal until the limit is applied, so that none contains a comma. #}
{% macro waybill__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  {% if limit_num -%}
    {% set encoded = default__listagg('hex(cast(' ~ measure ~ ' as string))', "','", order_by_clause, none) %}
    array_join(transform(slice(split({{ encoded }}, ','), 1, {{ limit_num }}), text -> cast(unhex(text) as string)), {{ delimiter_text }})
  {%- else -%}
    {{ default__listagg(measure, delimiter_text, order_by_clause, none) }}
  {%- endif %}
{%- endmacro %}

{# A unit test's fixture gives a nested value as a quoted expression. #}
{% macro waybill__safe_cast(field, type) -%}
  {%- set is_nested = field is string and type.lower().startswith(('array', 'map', 'struct')) -%}
  {%- set is_quoted = is_nested and field[:1] in ['"', "'"] -%}
  try_cast({{ field[1:-1] | replace("\\'", "'") if is_quoted else field }} as {{ type }})
{%- endmacro %}

{# Packages call this macro of dbt-spark. It fails if `function` returns NULL for a value. #}
{% macro assert_not_null(function, arg) -%}
  if({{ function }}({{ arg }}) is null and ({{ arg }}) is not null, raise_error('{{ function }} returned NULL'), {{ function }}({{ arg }}))
{%- endmacro %}

{% macro waybill__alter_column_type(relation, column_name, new_column_type) %}
  {% do adapter.execute('alter table ' ~ relation.render() ~ ' alter column ' ~ adapter.quote(column_name) ~ ' type ' ~ new_column_type) %}
{% endmacro %}

{% macro waybill__alter_relation_add_remove_columns(relation, add_columns, remove_columns) %}
  {% do create_columns(relation, add_columns or []) %}
  {% if remove_columns %}
    {% do adapter.execute('alter table ' ~ relation.render() ~ ' drop columns (' ~ remove_columns | map(attribute='quoted') | join(', ') ~ ')') %}
  {% endif %}
{% endmacro %}

{# A namespace of an external catalog must exist. #}
{% macro waybill__create_schema(relation) %}
  {% if relation.database == target.database %}{% do default__create_schema(relation) %}{% endif %}
{% endmacro %}
