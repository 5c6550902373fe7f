//! The two calls of etcd's v3 gRPC API that the load needs. Tags are those of `etcdserverpb/rpc.proto`.

use prost::Message;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};

pub type KeyValue = (Vec<u8>, Vec<u8>);

#[derive(Message)]
struct PutRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(Message)]
struct RequestOperation {
    #[prost(message, tag = "2")]
    put: Option<PutRequest>,
}

#[derive(Message)]
struct TransactionRequest {
    #[prost(message, repeated, tag = "2")]
    success: Vec<RequestOperation>,
}

#[derive(Message)]
struct RangeRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    range_end: Vec<u8>,
    #[prost(bool, tag = "9")]
    count_only: bool,
}

#[derive(Message)]
struct StoredValue {
    #[prost(bytes = "vec", tag = "5")]
    value: Vec<u8>,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    values: Vec<StoredValue>,
    #[prost(int64, tag = "4")]
    count: i64,
}

/// One connection to one member. Reads are linearizable, which is etcd's default.
#[derive(Clone)]
pub struct EtcdClient(Channel);

impl EtcdClient {
    pub async fn connect_member(endpoint: &Endpoint) -> anyhow::Result<Self> {
        Ok(Self(endpoint.clone().tcp_nodelay(true).connect().await?))
    }

    /// Writes all pairs in one transaction.
    pub async fn put_values(&self, pairs: Vec<KeyValue>) -> anyhow::Result<()> {
        let success =
            pairs.into_iter().map(|(key, value)| RequestOperation { put: Some(PutRequest { key, value }) }).collect();
        self.call_method("/etcdserverpb.KV/Txn", TransactionRequest { success }).await
    }

    pub async fn get_value(&self, key: Vec<u8>) -> anyhow::Result<Option<Vec<u8>>> {
        let mut response = self.read_range(RangeRequest { key, ..RangeRequest::default() }).await?;
        Ok(response.values.pop().map(|stored| stored.value))
    }

    pub async fn count_keys(&self) -> anyhow::Result<u64> {
        Ok(self
            .read_range(RangeRequest { key: vec![0], range_end: vec![0], count_only: true })
            .await?
            .count
            .try_into()?)
    }

    async fn read_range(&self, request: RangeRequest) -> anyhow::Result<RangeResponse> {
        self.call_method("/etcdserverpb.KV/Range", request).await
    }

    async fn call_method<Response: Message + Default + 'static>(
        &self,
        path: &'static str,
        request: impl Message + 'static,
    ) -> anyhow::Result<Response> {
        let mut client = tonic::client::Grpc::new(self.0.clone());
        client.ready().await?;
        let response = client.unary(
            tonic::Request::new(request),
            PathAndQuery::from_static(path),
            tonic_prost::ProstCodec::default(),
        );
        Ok(response.await?.into_inner())
    }
}
