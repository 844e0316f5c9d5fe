# SigV4 for REST catalogs

| Option | Verdict |
|---|---|
| `RESTSigV4AuthManager` of `iceberg-aws` | Rejected after reading the call order: `CatalogHttpClient` replaces the body of a commit after the library has signed it |
| The SDK's `AwsV4HttpSigner` in `CatalogHttpClient` | Chosen. It signs the bytes that are sent, and needs no further dependency |

Only the configured URL enables signing. Neither a submission nor a server's response can, because either could then obtain
requests signed with the coordinator's credentials. `SignatureFilter` verifies signatures without the SDK.
