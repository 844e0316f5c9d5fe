"""The relation in which a seed or snapshot stages its rows."""

from dataclasses import dataclass, field

from dbt.adapters.base import BaseRelation
from dbt.adapters.waybill.client import Client, Request, UnansweredError, WaybillError


@dataclass
class StagingRelation:
    """Survives a concurrent execution of its node, which drops it once, as it would the relation of a killed command."""

    client: Client
    relation: BaseRelation
    # The succeeded statements that created and filled the relation.
    statements: list[str] = field(default_factory=list)

    def restore_if_dropped(self) -> bool:
        """Returns whether the relation had to be restored."""
        is_restored = False
        while self.statements and self.is_dropped():
            self.client.run_request(self.statements[0], Request())
            is_restored = True
            try:
                for sql in self.statements[1:]:
                    self.client.run_request(sql, Request())
            except UnansweredError:
                raise
            except WaybillError:
                if not self.is_dropped():
                    raise
        return is_restored

    def is_dropped(self) -> bool:
        try:
            self.client.run_request(f"describe {self.relation.render()}", Request())
        except WaybillError as error:
            if not str(error).startswith("TABLE_NOT_FOUND"):
                raise
            return True
        return False
