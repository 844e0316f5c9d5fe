from dbt.adapters.base import AdapterPlugin
from dbt.adapters.waybill import spark_compatibility
from dbt.adapters.waybill.adapter import WaybillAdapter
from dbt.adapters.waybill.connections import WaybillCredentials
from dbt.include.waybill import PACKAGE_PATH

Plugin = AdapterPlugin(adapter=WaybillAdapter, credentials=WaybillCredentials, include_path=PACKAGE_PATH)
spark_compatibility.install_overrides()
