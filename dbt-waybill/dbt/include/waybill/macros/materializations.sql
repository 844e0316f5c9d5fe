{# Each materialization changes its relation with one atomic statement. #}

{# Refuses unsupported configurations, and returns the existing relation of the node, if any. #}
{% macro waybill_begin_node() %}
  {% for key in ['location_root', 'clustered_by', 'buckets', 'options', 'grants', 'sql_header'] %}
    {% do waybill_refuse_if(config.get(key), 'the configuration ' ~ key) %}
  {% endfor %}
  {% do waybill_refuse_if(this.database != target.database and config.get('materialized') in ['view', 'snapshot'],
    'a ' ~ config.get('materialized') ~ ' in an external catalog') %}
  {{ return(load_cached_relation(this)) }}
{% endmacro %}

{% macro waybill_run_pre_hooks() %}
  {% do run_hooks(pre_hooks, inside_transaction=false) %}
  {% do run_hooks(pre_hooks) %}
{% endmacro %}

{% macro waybill_start_model() %}
  {% do waybill_begin_node() %}
  {% do waybill_run_pre_hooks() %}
{% endmacro %}

{% macro waybill_finish_model(relation_type, statement_text) %}
  {% if statement_text is none %}
    {% do store_raw_result('main', 'ALREADY COMMITTED', none, none) %}
  {% else %}
    {% do adapter.prepare_main_statement() %}
    {% call statement('main') %}{{ statement_text }}{% endcall %}
  {% endif %}
  {% do persist_docs(this.incorporate(type=relation_type), model) %}
  {% do run_hooks(post_hooks) %}
  {% do run_hooks(post_hooks, inside_transaction=false) %}
  {{ return({'relations': [this.incorporate(type=relation_type)]}) }}
{% endmacro %}

{# dbt's own macro sends COMMIT before a hook that is outside the transaction. #}
{% macro run_hooks(hooks, inside_transaction=true) %}
  {% for hook in hooks if hook.transaction == inside_transaction %}
    {% set text = render(hook.sql) | trim %}
    {% if text %}{% do adapter.execute(text) %}{% endif %}
  {% endfor %}
{% endmacro %}

{% materialization view, adapter='waybill' %}
  {% do waybill_start_model() %}
  {{ return(waybill_finish_model('view', create_view_as(this, waybill_apply_contract(sql)))) }}
{% endmaterialization %}

{% materialization table, adapter='waybill' %}
  {% do waybill_start_model() %}
  {{ return(waybill_finish_model('table', create_table_as(false, this, waybill_apply_contract(sql)))) }}
{% endmaterialization %}

{% materialization seed, adapter='waybill' %}
  {% do waybill_start_model() %}
  {% set rows = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=rows) %}
  {% set staging = adapter.allocate_staging_relation(this, 'table') %}
  {% set definitions, casts = [], [] %}
  {% for name in rows.column_names %}
    {% set type = config.get('column_types', {}).get(name) or adapter.convert_type(rows, loop.index0) %}
    {% do definitions.append(adapter.quote(name) ~ ' string') %}
    {% do casts.append('cast(' ~ adapter.quote(name) ~ ' as ' ~ type ~ ') as ' ~ adapter.quote(name)) %}
  {% endfor %}
  {% do adapter.execute_staging_statement('create or replace table ' ~ staging ~ ' (' ~ definitions | join(', ') ~ ')') %}
  {% for values in adapter.format_seed_batches(rows) %}
    {% do adapter.execute_staging_statement('insert into ' ~ staging ~ ' values ' ~ values) %}
  {% endfor %}
  {{ return(waybill_finish_model('table', create_table_as(false, this, 'select ' ~ casts | join(', ') ~ ' from ' ~ staging))) }}
{% endmaterialization %}

{% materialization snapshot, adapter='waybill' %}
  {% do waybill_begin_node() %}
  {{ return(materialization_snapshot_default()) }}
{% endmaterialization %}

{# With a view, one MERGE both compares and changes the rows, so concurrent snapshots are serializable. #}
{% macro build_snapshot_staging_table(strategy, sql, target_relation) %}
  {% set staging = adapter.allocate_staging_relation(target_relation, 'view') %}
  {% do adapter.execute_staging_statement(create_view_as(staging, waybill_get_snapshot_changes_sql(strategy, sql, target_relation))) %}
  {{ return(staging) }}
{% endmacro %}

{# A partition column that stores the empty string as NULL is compared as if both sides had the empty string. #}
{% macro waybill_get_snapshot_changes_sql(strategy, sql, table) %}
  {% set names = adapter.list_columns_without_empty_strings(table) %}
  {% if not names %}
    {{ return(snapshot_staging_table(strategy, sql, table)) }}
  {% endif %}
  {% set source = waybill_replace_nulls('(\n' ~ sql ~ '\n)', names) %}
  {% set stored_rows = waybill_replace_nulls(table.render(), names) %}
  {{ return(snapshot_staging_table(strategy, source, table).split(source)
    | map('replace', 'from ' ~ table, 'from (' ~ stored_rows ~ ')') | join(source)) }}
{% endmacro %}

{# Selects the rows of `source`, with the empty string for NULL in the columns `names`. #}
{% macro waybill_replace_nulls(source, names) %}
  select {% for column in waybill_describe(source) -%}
    {{ 'coalesce(' ~ column.quoted ~ ", '') as " if column.name | lower in names }}{{ column.quoted }}{{ ', ' if not loop.last }}
  {%- endfor %} from {{ source }}
{% endmacro %}
