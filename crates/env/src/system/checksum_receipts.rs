//! S3 compares an upload with the checksum in its request, and then repeats that checksum in the
//! response. A server that ignores the header does not. `object_store` drops the response's headers,
//! so this HTTP client records the confirmation in the response's extensions.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

const CHECKSUM_HEADER: &str = "x-amz-checksum-sha256";

#[derive(Clone)]
pub(super) struct ConfirmedChecksum;

#[derive(Debug)]
pub(super) struct ReceiptConnector;

impl HttpConnector for ReceiptConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ReceiptService(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct ReceiptService(HttpClient);

#[async_trait]
impl HttpService for ReceiptService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let checksum = request.headers().get(CHECKSUM_HEADER).cloned();
        let mut response = self.0.execute(request).await?;
        if checksum.is_some() && response.headers().get(CHECKSUM_HEADER) == checksum.as_ref() {
            response.extensions_mut().insert(ConfirmedChecksum);
        }
        Ok(response)
    }
}
