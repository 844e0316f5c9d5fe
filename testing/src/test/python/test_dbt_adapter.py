"""Tests dbt-waybill on the cluster at $WAYBILL_COORDINATORS. The arguments are a part's index and the part count."""

import json
import os
import pathlib
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from decimal import Decimal
from unittest import mock

import requests
from dbt.adapters.waybill.client import Client, Request
from dbt.cli.main import dbtRunner

URLS = os.environ["WAYBILL_COORDINATORS"].split(",")
TOKEN = os.environ["DBT_ENV_SECRET_WAYBILL_TOKEN"].strip()
NIGHT = "select {{ var('night') }} as night"
ENDLESS = "select count(*) as night from range(100000) a, range(10000000) b where sin(a.id + b.id) > 2"
SNAPSHOT = """{%% snapshot %s %%}{{ config(strategy='check', check_cols='all', unique_key='id'%s) }}
select 1 as id, {{ var('night') }} as night {%% endsnapshot %%}"""
send_request = requests.request


def create_client(urls=URLS, retry_timeout_seconds=60):
    return Client(urls, TOKEN, None, retry_timeout_seconds, {"sql.dialect": "spark"})


def read_rows(sql):
    cursor = create_client().cursor()
    cursor.execute(sql)
    return sorted(cursor.fetchall(), key=repr)


def call_api(method, path):
    return send_request(method, URLS[0] + path, headers={"Authorization": f"Bearer {TOKEN}"}).json()


def list_unfinished_query_ids():
    return [query["query_id"] for query in call_api("GET", "/v1/queries")
            if query["state"] not in ("SUCCEEDED", "FAILED", "CANCELED")]


def cancel_queries():
    for query_id in list_unfinished_query_ids():
        call_api("POST", f"/v1/queries/{query_id}/cancel")


def create_model(query, materialized="incremental", **configuration):
    return "{{ config(%r) }} %s" % ({"materialized": materialized, **configuration}, query)


def lose_request(_):
    raise requests.ConnectionError("lost")


def intercept_statement(text, action):
    """Replaces the first request whose SQL contains `text` with `action(send)`."""
    actions = [action]

    def intercept(method, url, **options):
        def send():
            return send_request(method, url, **options)
        return actions.pop()(send) if actions and text in (options["json"] or {}).get("sql", "") else send()

    return mock.patch("requests.request", intercept)


class AdapterTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.addCleanup(cancel_queries)
        self.directory = pathlib.Path(directory.name)
        self.schema = self._testMethodName
        self.write_files({"dbt_project.yml": "name: freight\nprofile: freight\n"})

    def write_files(self, text_by_path):
        for path, text in text_by_path.items():
            (self.directory / path).parent.mkdir(exist_ok=True)
            (self.directory / path).write_text(text)

    def create_arguments(self, command, night):
        output = {"type": "waybill", "coordinators": URLS[0], "token": TOKEN, "schema": self.schema, "threads": 4,
                  "retry_timeout_seconds": 0, "settings": {"sql.ansi": False}}
        self.write_files({"profiles.yml": json.dumps({"freight": {"target": "t", "outputs": {"t": output}}})})
        return [*command.split(), "--quiet", f"--project-dir={self.directory}", f"--profiles-dir={self.directory}",
                *([] if night is None else [f"--vars=night: {night}"])]

    def run_dbt(self, command="build", night=1):
        """Returns the error of each failed node."""
        outcome = dbtRunner().invoke(self.create_arguments(command, night))
        self.assertIsNone(outcome.exception)
        return {result.node.name: result.message for result in outcome.result if result.status != "success"}

    def start_dbt(self, command="build", night=1):
        process = subprocess.Popen([pathlib.Path(sys.executable).with_name("dbt"), *self.create_arguments(command, night)])
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def read_table(self, name, columns="night"):
        return read_rows(f"select {columns} from {self.schema}.{name}")

    def test_selects_the_macros_and_branches_for_spark(self):
        self.write_files({
            "macros/name.sql": "{% macro default__name() %}default{% endmacro %}{% macro spark__name() %}spark{% endmacro %}",
            "models/names.sql": "select '{{ adapter.dispatch('name')() }}' as macro, '{{ target.type }}' as type,"
                                " {{ dbt.safe_cast(\"'x'\", 'int') }} as number, {{ assert_not_null('abs', -1) }} as size"})
        self.assertEqual(self.run_dbt(), {})
        self.assertEqual(self.read_table("names", "*"), [("spark", "spark", None, 1)])

    def test_stores_descriptions_and_enforces_a_contract(self):
        columns = [{"name": "night", "data_type": "int", "description": "It's ${a}",
                    "constraints": [{"type": "not_null"}, {"type": "check", "expression": "night < 3"}]},
                   {"name": "depot", "data_type": "string"}]
        model = {"name": "loads", "description": "Loads", "columns": columns,
                 "config": {"contract": {"enforced": True}, "persist_docs": {"relation": True, "columns": True}}}
        self.write_files({"models/loads.sql": create_model("select 'a' as depot, {{ var('night') }} as night", "table"),
                          "models/schema.yml": json.dumps({"models": [model]})})
        self.assertEqual(self.run_dbt(), {})
        self.assertIn("violates night < 3", self.run_dbt(night=3)["loads"])
        self.assertIn("violates `night` is not null", self.run_dbt(night="int(null)")["loads"])
        self.assertIn("data type mismatch", self.run_dbt(night=2.5)["loads"])
        self.assertEqual(self.read_table("loads", "*"), [(1, "a")])
        self.assertEqual(
            read_rows(f"select comment, table_comment from waybill.information_schema.columns where table_schema = '{self.schema}'"),
            [("It's ${a}", "Loads"), (None, "Loads")])

    def test_synchronizes_the_columns_of_a_model_in_an_external_catalog(self):
        self.schema = "db"
        query = "select {{ '1 as id, 2 as old' if var('night') == 1 else '5000000000 as id, 3 as new' }}, 7 as day"
        self.write_files({"models/loads.sql": create_model(
            query + ", {{ var('night') }} as night", database="lake", on_schema_change="sync_all_columns",
            incremental_strategy="insert_overwrite", partition_by="night", file_format="iceberg")})
        for night in [1, 2, 2]:
            self.assertEqual(self.run_dbt(night=night), {})
        self.assertEqual(read_rows("select * from lake.db.loads"), [(1, 7, 1, None), (5000000000, 7, 2, 3)])

    def test_keeps_history_in_the_default_schema(self):
        for self.schema in ("default", "Public"):
            name = self.schema.lower()
            self.write_files({"models/loads.sql": create_model(NIGHT, alias=f"{name}_loads"),
                              "snapshots/history.sql": SNAPSHOT % (f"{name}_history", "")})
            for night in (1, 2):
                self.assertEqual(self.run_dbt(night=night), {})
            self.assertEqual(self.read_table(f"{name}_loads"), [(1,), (2,)])
            self.assertEqual(self.read_table(f"{name}_history"), [(1,), (2,)])
        catalog = dbtRunner().invoke(self.create_arguments("docs generate", 2)).result
        self.assertEqual(list(catalog.nodes["model.freight.loads"].columns), ["night"])

    def test_keeps_rows_after_a_change_of_configuration(self):
        query = "select 3 as month, make_date(2027, 3, {{ var('night') }}) as due, {{ var('night') }} as night"

        def create_overwrite(partition_by):
            return create_model(query, incremental_strategy="insert_overwrite", partition_by=partition_by)

        models = {
            "added": (create_model(query, "table"), create_overwrite("night")),
            "refined": (create_overwrite("month"), create_overwrite(["month", "night"])),
            "removed": (create_overwrite("night"), create_overwrite(None)),
            "unpartitioned": (create_overwrite(None), create_overwrite(None)),
            "respelled": (create_overwrite(["day(due)", "bucket(4, month)", "truncate(1, night)"]),
                          create_overwrite("BUCKET( 4,`month` ), days(due), truncate(night, 1)")),
            "failed_view": (create_model(NIGHT), create_model("select missing", "view")),
            "failed_table": (create_model(NIGHT, "view"), create_model("select int(raise_error('x')) as night", "table")),
            "new_view": (create_model(NIGHT), create_model(NIGHT, "view")),
            "new_table": (create_model(NIGHT, "view"), create_model(NIGHT)),
            "cyclic_view": (create_model(NIGHT), create_model("select * from {{ this }}", "view")),
        }
        for night in (1, 2):
            self.write_files({f"models/{name}.sql": texts[night - 1] for name, texts in models.items()})
            errors = self.run_dbt(night=night)
        self.assertEqual({name: self.read_table(name) for name in models},
                         dict.fromkeys(errors, [(1,)]) | {"respelled": [(1,), (2,)]}
                         | dict.fromkeys(["new_view", "new_table", "unpartitioned"], [(2,)]))
        self.assertIn("--full-refresh", errors["refined"])

    def test_isolates_concurrent_builds(self):
        def build_concurrently(send):
            self.assertEqual(self.start_dbt(command, night).wait(), 0)
            return send()

        self.write_files({"seeds/rates.csv": "rate\n10\n", "snapshots/history.sql": SNAPSHOT % ("history", ""),
                          "models/loads.sql": create_model("select '{{ invocation_id }}' as id")})
        for name in ("rates__dbt_tmp", f"rates__dbt_tmp_{int(time.time())}_0123abcd"):
            read_rows(f"create table {self.schema}.{name} as select 1 as v")
        self.assertEqual(self.run_dbt("snapshot"), {})
        for command, night, text, failed_names in (
                ("seed", 1, "insert into", []), ("snapshot", 2, "merge into", []), ("run", 1, "using parquet", ["loads"])):
            with intercept_statement(text, build_concurrently):
                self.assertEqual(list(self.run_dbt(command, night)), failed_names)
        with intercept_statement("using parquet", lambda _: send_request("GET", URLS[0] + "/v1/queries")):
            self.assertEqual(list(self.run_dbt("seed")), ["rates"])

        self.assertEqual(self.read_table("rates", "rate"), [(10,)])
        self.assertEqual(self.read_table("history"), [(1,), (2,)])
        self.assertEqual(read_rows(f"select table_name from information_schema.tables where table_schema = '{self.schema}'"),
                         [("history",), ("loads",), ("rates",)])

    def test_restores_a_staging_table_that_is_dropped_before_any_statement(self):
        def drop_staging_table(method, url, **options):
            sql = (options["json"] or {}).get("sql", "")
            if match := re.search(r"(?:insert into|from) (\S+__dbt_tmp\w+)", sql):
                if sql not in interrupted_statements:
                    interrupted_statements.add(sql)
                    read_rows(f"drop table {match[1]}")
            return send_request(method, url, **options)

        interrupted_statements = set()
        self.write_files({"seeds/rates.csv": "rate\n10\n20\n"})
        with mock.patch("requests.request", drop_staging_table), mock.patch("dbt.adapters.waybill.adapter.SEED_BATCH_CHARACTERS", 1):
            self.assertEqual(self.run_dbt("seed"), {})
        self.assertEqual(len(interrupted_statements), 3)
        self.assertEqual(self.read_table("rates", "rate"), [(10,), (20,)])

    def test_keeps_a_committed_statement_across_failed_retries(self):
        def write_model(post_hook, query=NIGHT):
            self.write_files({"models/loads.sql": create_model(query, post_hook=post_hook)})

        write_model("select 1")
        self.assertEqual(self.run_dbt(), {})
        write_model("select missing")
        with intercept_statement("insert into", lose_request):
            self.assertEqual(list(self.run_dbt(night=2)), ["loads"])
        for _ in range(2):
            self.assertIn("missing", self.run_dbt("retry", 2)["loads"])
        self.assertEqual(self.read_table("loads"), [(1,), (2,)])

        self.assertIn("has changed", self.run_dbt("retry", 3)["loads"])
        write_model("select 1")
        self.assertEqual(self.run_dbt("retry", 2), {})
        self.assertEqual(self.read_table("loads"), [(1,), (2,)])

    def test_reports_no_success_without_the_rows_of_a_retried_model(self):
        def take_request_id(method, url, **options):
            if "insert into" in (options["json"] or {}).get("sql", ""):
                send_request(method, url, **options | {"json": options["json"] | {"sql": "select 'Another retry'"}})
            return send_request(method, url, **options)

        self.write_files({"models/loads.sql": create_model(NIGHT, post_hook="select 'after'")})
        self.assertEqual(self.run_dbt(), {})
        with mock.patch("requests.request", take_request_id):
            self.assertIn("concurrent", self.run_dbt(night=2).get("loads", ""))
        with intercept_statement("'after'", lose_request):
            self.assertEqual(list(self.run_dbt("retry", 2)), ["loads"])
        self.assertEqual(self.read_table("loads"), [(1,), (2,)])

        with (self.directory / "dbt_project.yml").open("a") as file:
            file.write(f"on-run-start: delete from {self.schema}.loads where night = 2\n")
        self.assertIn("a hook has since modified", self.run_dbt("retry", 2).get("loads", ""))

    def test_retries_only_models_whose_queries_and_rows_are_unchanged(self):
        def write_rate(rate):
            self.write_files({"macros/rate.sql": "{%% macro get_rate() %%}{{ get_base() }}{%% endmacro %%}"
                                                 "{%% macro get_base() %%}%d{%% endmacro %%}" % rate,
                              "models/rates.sql": create_model(f"select {rate} as night", "ephemeral")})

        gate = f"select * from {self.schema}.gate"
        queries = dict.fromkeys(["deleted", "dropped", "replaced", "appended"], NIGHT + " -- {{ invocation_id }}") | {
            "edited_macro": "select {{ get_rate() }} as night", "edited_parent": "select * from {{ ref('rates') }}"}
        self.write_files({f"models/{name}.sql": create_model(query, post_hook=gate) for name, query in queries.items()})
        self.write_files({"models/pruned.sql": create_model(NIGHT, post_hook=["delete from {{ this }}", gate])})
        write_rate(1)
        self.assertEqual(set(self.run_dbt("run")), {*queries, "pruned"})
        for sql in ("create table %s.gate as select 1 as id", "delete from %s.deleted", "drop table %s.dropped",
                    "create or replace table %s.replaced as select 0 as night", "insert into %s.appended values (0)",
                    "delete from %s.appended where night = 7"):
            read_rows(sql % self.schema)
        write_rate(2)

        self.assertEqual(set(self.run_dbt("retry")), set(queries) - {"appended"})
        self.assertEqual(self.read_table("appended"), [(0,), (1,)])

    def test_retries_a_model_with_a_map_variable_and_a_corrected_hook_macro(self):
        macro = "{%% macro audit_rows() %%}select %s{%% endmacro %%}"
        self.write_files({
            "dbt_project.yml": "name: freight\nprofile: freight\nvars: {holidays: {2024-01-01: new_year, other: none}}\n",
            "macros/audit.sql": macro % "missing",
            "models/loads.sql": create_model(NIGHT + ", {{ is_incremental() }} as holidays", post_hook="{{ audit_rows() }}")})
        self.assertIn("missing", self.run_dbt()["loads"])
        self.write_files({"macros/audit.sql": macro % "1"})
        self.assertEqual(self.run_dbt("retry"), {})
        self.assertEqual(self.read_table("loads"), [(1,)])

    def test_refuses_a_retry_after_a_change_of_the_relation_or_the_compiled_query(self):
        gate = f"select * from {self.schema}.gate"

        def write_project(night):
            read_rows(f"create table {self.schema}.events_{night} as select {night} as night")
            read_rows(f"create or replace table {self.schema}.parameters as select {night} as night")
            os.environ["LOAD_NIGHT"] = str(night)
            models = {
                "changed_alias": (NIGHT, {"alias": f"loads_{night}"}),
                "changed_schema": (NIGHT, {"schema": f"marts_{night}"}),
                "changed_key": (NIGHT + ", 1 as id_1, 2 as id_2", {"incremental_strategy": "merge", "unique_key": f"id_{night}"}),
                "changed_predicates": (NIGHT, {"incremental_strategy": "merge", "unique_key": "night", "incremental_predicates": [f"{night} > 0"]}),
                "changed_source": ("select * from {{ source('raw', 'events') }}", {}),
                "changed_environment": ("select {{ var('environment_night') }} as night", {}),
                "changed_variable": ("select {{ var('indirect_night') }} as night", {}),
                "changed_result": ("select {{ run_query('select * from %s.parameters')[0][0] if execute }} as night" % self.schema, {}),
                "added_statement": (NIGHT + "{% if not is_incremental() %}{% do run_query('drop table ' ~ this) %}{% endif %}" * (night - 1)
                                    + " -- {{ invocation_id }}", {}),
            }
            variables = {"environment_night": "{{ env_var('LOAD_NIGHT') }}", "base": night, "indirect_night": "{{ var('base') }}"}
            source = {"name": "raw", "schema": self.schema, "tables": [{"name": "events", "identifier": f"events_{night}"}]}
            self.write_files({"dbt_project.yml": json.dumps({"name": "freight", "profile": "freight", "vars": variables}),
                              "models/sources.yml": json.dumps({"sources": [source]})})
            self.write_files({f"models/{name}.sql": create_model(query, post_hook=gate, **configuration)
                              for name, (query, configuration) in models.items()})
            return set(models)

        with mock.patch.dict(os.environ):
            names = write_project(1)
            self.assertEqual({name for name, message in self.run_dbt().items() if "gate" in message}, names)
            read_rows(f"create table {self.schema}.gate as select 1 as id")
            write_project(2)
            self.assertEqual({name for name, message in self.run_dbt("retry", None).items() if "has changed" in message}, names)
        self.assertEqual(self.read_table("added_statement"), [(1,)])

    def test_retries_unchanged_models_whose_compiled_queries_differ(self):
        queries = {
            "date_variable": NIGHT + " -- {{ var('day') }} {{ is_incremental() }}",
            "typed_variables": NIGHT + " -- {{ var('time') }} {{ var('codes').get(1) }} {{ var('absent') is none }}",
            "invocation_values": NIGHT + " -- {{ format_invocation() }} {{ thread_id }}",
            "ephemeral_parents": "select * from {{ ref('parent') }}",
            "target_columns": NIGHT + " -- {{ adapter.get_columns_in_relation(this) | length if dbt.is_incremental() }}",
            "watermark": NIGHT + " -- {{ run_query('select max(night) from ' ~ this)[0][0] if is_incremental() }}",
        }
        self.write_files({f"models/{name}.sql": create_model(query, post_hook=f"select * from {self.schema}.gate")
                          for name, query in queries.items()})
        self.write_files({
            "macros/invocation.sql": "{% macro format_invocation() %}{{ invocation_id }} {{ run_started_at }}{% endmacro %}",
            "models/ancestor.sql": create_model(NIGHT + ", '{{ format_invocation() }}' as invocation", "ephemeral"),
            "models/parent.sql": create_model(
                "select * from {{ ref('ancestor') }} limit {{ run_query('select 1')[0][0] if execute }}", "ephemeral")})
        for night in (1, 2):
            errors = self.run_dbt("run", f"{night}\nday: 2027-03-02\ntime: 2027-03-02 10:00:00\ncodes: {{2: b, 1: a}}\nabsent: null")
            self.assertEqual({name for name, message in errors.items() if "gate" in message}, set(queries))
            self.assertEqual(self.run_dbt("retry", None).keys(), errors.keys())
            read_rows(f"create table {self.schema}.gate as select 1 as id")
            self.assertEqual(self.run_dbt("retry", None), {})
            read_rows(f"drop table {self.schema}.gate")
        self.assertEqual({name: self.read_table(name) for name in queries}, dict.fromkeys(queries, [(1,), (2,)]))

    @unittest.expectedFailure
    def test_retries_a_model_whose_hook_advanced_its_watermark(self):
        read_rows(f"create table {self.schema}.audit as select 0 as night")
        query = NIGHT + " -- {{ run_query('select max(night) from %s.audit')[0][0] if execute }}" % self.schema
        hooks = [f"insert into {self.schema}.audit values (1)", f"select * from {self.schema}.gate"]
        self.write_files({"models/loads.sql": create_model(query, post_hook=hooks)})
        self.run_dbt()
        read_rows(f"create table {self.schema}.gate as select 1 as id")
        self.assertNotIn("has changed", self.run_dbt("retry").get("loads", ""))

    def test_refuses_a_retry_after_a_drop_or_a_deletion_by_its_compilation(self):
        deletion = "{% if is_incremental() %}{% do run_query('delete from ' ~ this) %}{% endif %}"
        gate = f"select * from {self.schema}.gate"
        self.write_files({"models/deleted.sql": create_model(NIGHT + deletion, post_hook=gate),
                          "models/dropped.sql": create_model(NIGHT, post_hook=gate)})
        self.assertEqual(set(self.run_dbt()), {"deleted", "dropped"})
        read_rows(f"create table {self.schema}.gate as select 1 as id")
        read_rows(f"drop table {self.schema}.dropped")
        self.assertEqual({name for name, message in self.run_dbt("retry").items() if "modified or dropped" in message},
                         {"deleted", "dropped"})

    def test_accepts_a_command_line_map_with_keys_of_several_types(self):
        self.write_files({"models/loads.sql": create_model(NIGHT)})
        arguments = [*self.create_arguments("build", 1), "--vars", "{night: 1, codes: {1: a, other: b}}"]
        self.assertTrue(dbtRunner().invoke(arguments).success)
        self.assertEqual(self.read_table("loads"), [(1,)])

    def test_reports_the_unknown_outcome_of_a_deleted_query(self):
        self.write_files({"models/loads.sql": create_model(NIGHT, post_hook="select 'after'")})
        self.assertEqual(self.run_dbt(), {})
        with intercept_statement("'after'", lose_request):
            self.assertEqual(list(self.run_dbt(night=2)), ["loads"])
        for query in call_api("GET", f"/v1/queries?query_name=dbt {self.schema}.loads"):
            call_api("DELETE", f"/v1/queries/{query['query_id']}")

        self.assertIn("may have committed. Check the table", self.run_dbt("retry", 2)["loads"])
        self.assertEqual(self.read_table("loads"), [(1,), (2,)])

    def test_continues_after_the_deletion_of_an_awaited_query(self):
        def delete_when_awaited(method, url, **options):
            if query_id in url:
                call_api("POST", f"/v1/queries/{query_id}/cancel")
                call_api("GET", f"/v1/queries/{query_id}?wait=30s")
                self.assertEqual(call_api("DELETE", f"/v1/queries/{query_id}"), {})
            return send_request(method, url, **options)

        query_id = create_client().submit_query(ENDLESS, Request())["query_id"]
        with mock.patch("requests.request", delete_when_awaited):
            create_client().wait_for_earlier_queries()
        self.assertEqual(list_unfinished_query_ids(), [])

    def test_writes_its_results_if_a_cancellation_is_unanswered(self):
        def lose_cancellation(method, url, **options):
            if url.endswith("/cancel"):
                lose_request(None)
            if "missing" in (options["json"] or {}).get("sql", ""):
                is_polling.wait(60)
            elif "?wait=" in url and ENDLESS in call_api("GET", url.removeprefix(URLS[0]).split("?")[0])["sql"]:
                is_polling.set()
                url = url.split("?")[0] + "?wait=100ms"
            return send_request(method, url, **options)

        is_polling = threading.Event()
        self.write_files({"models/slow.sql": create_model(ENDLESS), "models/failed.sql": create_model("select missing")})
        with mock.patch("requests.request", lose_cancellation):
            self.assertEqual(set(self.run_dbt("run --fail-fast")), {"slow", "failed"})
        self.assertTrue((self.directory / "target/run_results.json").exists())

    def test_applies_an_unanswered_statement_once(self):
        self.write_files({"models/loads.sql": create_model(NIGHT + " -- {{ invocation_id }}", post_hook="select 'after'")})
        self.assertEqual(self.run_dbt(), {})
        for night, text, action in ((2, "insert into", lambda send: lose_request(send())),
                                    (3, "insert into", lose_request), (4, "'after'", lose_request)):
            with intercept_statement(text, action):
                message = self.run_dbt(night=night)["loads"]
            self.assertEqual(self.run_dbt("retry", night), {})
            self.assertEqual(self.read_table("loads"), [(index + 1,) for index in range(night)])
            self.assertIn("may have committed", message)

    def start_endless_refresh(self):
        self.write_files({"models/loads.sql": create_model(NIGHT)})
        self.assertEqual(self.run_dbt(), {})
        self.write_files({"models/loads.sql": create_model(ENDLESS)})
        process = self.start_dbt("build --full-refresh")
        while not any(ENDLESS in query["sql"] and query["state"] == "RUNNING" for query in call_api("GET", "/v1/queries")):
            self.assertIsNone(process.poll())
            time.sleep(0.1)
        return process

    def test_cancels_its_statement_on_sigterm(self):
        process = self.start_endless_refresh()
        process.terminate()
        self.assertNotEqual(process.wait(), 0)
        self.assertEqual(list_unfinished_query_ids(), [])

    def verify_build_awaits_unfinished_query(self):
        [orphan_id] = list_unfinished_query_ids()

        def cancel_when_awaited(method, url, **options):
            if orphan_id in url:
                cancel_queries()
            return send_request(method, url, **options)

        with mock.patch("requests.request", cancel_when_awaited):
            self.assertEqual(self.run_dbt(night=2), {})
        self.assertEqual(list_unfinished_query_ids(), [])

    def test_waits_for_the_statement_of_a_killed_build(self):
        self.start_endless_refresh().kill()
        self.write_files({"models/loads.sql": create_model(NIGHT)})
        self.verify_build_awaits_unfinished_query()

    def test_waits_for_the_run_hook_of_a_failed_command(self):
        project = (self.directory / "dbt_project.yml").read_text()
        self.write_files({"dbt_project.yml": f"{project}on-run-start: {ENDLESS}\n", "models/loads.sql": create_model(NIGHT)})
        with intercept_statement(ENDLESS, lambda send: lose_request(send())):
            self.assertEqual(len(self.run_dbt("run")), 1)
        self.write_files({"dbt_project.yml": project})
        self.verify_build_awaits_unfinished_query()

    def test_compiles_a_model_after_the_first_build_of_another_command(self):
        def create_table_when_awaited(method, url, **options):
            if "query_name=" in url and url.endswith(".loads"):
                read_rows(f"create table {self.schema}.loads as select 1 as night")
            return send_request(method, url, **options)

        self.write_files({"models/loads.sql": create_model(
            "select night from values (1), (2) t(night) {% if is_incremental() %} where night > 1 {% endif %}")})
        with mock.patch("requests.request", create_table_when_awaited):
            self.assertEqual(self.run_dbt(), {})
        self.assertEqual(self.read_table("loads"), [(1,), (2,)])

    def test_cancels_a_statement_during_its_submission(self):
        client = create_client()

        def cancel_before_response(send):
            client.cancel_query()
            return send()

        client.settings["query.timeout"] = "30s"
        with intercept_statement(ENDLESS, cancel_before_response), self.assertRaisesRegex(Exception, "CANCELED"):
            client.run_query(ENDLESS)
        self.assertEqual(list_unfinished_query_ids(), [])

    def test_repeats_a_request_after_an_interrupted_handshake(self):
        def interrupt_handshake(_):
            raise requests.exceptions.SSLError(ssl.SSLEOFError(8, "EOF occurred in violation of protocol"))

        def refuse_certificate(_):
            raise requests.exceptions.SSLError(ssl.SSLCertVerificationError(1, "[SSL: CERTIFICATE_VERIFY_FAILED]"))

        with intercept_statement("select 1", interrupt_handshake):
            self.assertEqual(create_client().run_query("select 1")["state"], "SUCCEEDED")
        with intercept_statement("select 1", refuse_certificate), self.assertRaisesRegex(Exception, "CERTIFICATE"):
            create_client().run_query("select 1")

    def test_compares_the_empty_string_in_a_partitioned_snapshot(self):
        self.write_files({f"snapshots/{name}.sql": """{%% snapshot %s %%}
            {{ config(strategy='check', check_cols='all', unique_key=%r, partition_by='region', hard_deletes=%r) }}
            select id, region, if(id = 1, {{ var('night') }}, 1) as night from values (1, ''), (2, ''), (3, 'a') t(id, region)
            where id < 3 or {{ var('night') }} = 1 {%% endsnapshot %%}""" % (name, key, hard_deletes)
            for name, key, hard_deletes in (("keyed", ["id", "region"], "invalidate"), ("checked", "id", "new_record"))})
        for night in (1, 2):
            self.assertEqual(self.run_dbt("snapshot", night), {})
        columns = "id, region, night, dbt_valid_to is null"
        rows = [(1, None, 1, False), (1, None, 2, True), (2, None, 1, True), (3, "a", 1, False)]
        self.assertEqual(self.read_table("keyed", columns), rows)
        self.assertEqual(self.read_table("checked", columns), [*rows, (3, "a", 1, True)])

    def test_tries_each_coordinator_after_the_timeout(self):
        def time_out(_):
            raise requests.Timeout()

        with intercept_statement("select 1", time_out):
            self.assertEqual(create_client([URLS[0]] * 2, 0).run_query("select 1")["state"], "SUCCEEDED")

    def test_keeps_values_and_refuses_unsupported_snapshots(self):
        self.write_files({
            "seeds/values_seed.csv": "tracking,url\n9400111899223197428490,/track/${id}\n",
            "seeds/rounded.csv": "serial\n" + "9" * 29,
            "models/merged.sql": create_model("select 1 as id, '' as depot union all select {{ var('night') }} + 1, ''",
                                              incremental_strategy="merge", unique_key=["id", "depot"], partition_by="depot"),
            "models/placeholder.sql": create_model(NIGHT + ", null as surcharge", on_schema_change="fail"),
            "models/filled.sql": create_model(NIGHT + ", {{ 2.75 if var('night') == 2 else 'null' }} as surcharge"),
            "models/utilities.sql": create_model(
                """select day({{ dbt.date(2027, 3, 5) }}) as a,
                {{ dbt.array_concat(dbt.array_construct([1]), dbt.array_construct()) }} as b,
                {{ dbt.listagg('x', "','", 'order by x desc', 2) }} as c from values ('a'), ('b,c'), ('d') t(x)""", "table"),
            "snapshots/located.sql": SNAPSHOT % ("located", ", location_root='elsewhere'"),
            "snapshots/granted.sql": SNAPSHOT % ("granted", ", grants={'select': ['analyst']}")})
        self.assertEqual(set(self.run_dbt(night=1)), {"rounded", "located", "granted"})
        self.assertEqual(set(self.run_dbt(night=2)), {"rounded", "located", "granted", "filled"})

        self.assertEqual(self.read_table("values_seed", "*"), [(Decimal(9400111899223197428490), "/track/${id}")])
        self.assertEqual(self.read_table("merged", "*"), [(1, None), (2, None), (3, None)])
        self.assertEqual(self.read_table("utilities", "*"), [(5, [1], "d,b,c")])
        with self.assertRaisesRegex(Exception, "TABLE_NOT_FOUND"):
            self.read_table("granted")


if __name__ == "__main__":
    part_index, part_count = map(int, sys.argv[1:] or [0, 1])
    names = unittest.defaultTestLoader.getTestCaseNames(AdapterTest)[part_index::part_count]
    unittest.main(argv=[sys.argv[0], *(f"AdapterTest.{name}" for name in names)])
