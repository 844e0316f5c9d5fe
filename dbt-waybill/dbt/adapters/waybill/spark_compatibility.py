"""Makes projects and packages select their SQL for Spark.

dbt's own way is a parent adapter. That requires dbt-spark, whose materializations and macros would then apply too.
"""

from typing import Any, Optional

from dbt.adapters.factory import AdapterContainer
from dbt.adapters.waybill.connections import WaybillCredentials
from dbt.config.profile import Profile


def install_overrides() -> None:
    """Dispatches `waybill__`, `spark__`, then `default__`, and reports the profile's `target_type` as `target.type`."""
    get_type_names = AdapterContainer.get_adapter_type_names
    create_target = Profile.to_target_dict

    def get_type_names_with_spark(container: AdapterContainer, name: Optional[str]) -> list[str]:
        return [*get_type_names(container, name), *(["spark"] if name == "waybill" else [])]

    def create_target_with_type(profile: Profile) -> dict[str, Any]:
        target = create_target(profile)
        if isinstance(profile.credentials, WaybillCredentials):
            target["type"] = profile.credentials.target_type
        return target

    AdapterContainer.get_adapter_type_names = get_type_names_with_spark  # type: ignore[method-assign, assignment]
    Profile.to_target_dict = create_target_with_type  # type: ignore[method-assign, assignment]
