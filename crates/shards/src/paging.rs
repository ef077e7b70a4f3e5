//! Lists IDs with one bounded call to the replication thread for each page.

use forklog_cluster::Result;

/// `read_page` returns the first `page_size` IDs from its argument, ascending.
pub(crate) async fn list_ids_in_pages<F: Future<Output = Result<Vec<u64>>>>(
    first_id: u64,
    page_size: usize,
    read_page: impl Fn(u64) -> F,
) -> Result<Vec<u64>> {
    let mut ids = Vec::new();
    loop {
        let page = read_page(ids.last().map_or(first_id, |last_id| last_id + 1)).await?;
        ids.extend(&page);
        if page.len() < page_size {
            return Ok(ids);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::future::ready;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn lists_each_id_from_the_first_once_wherever_the_pages_end() {
        let ids = BTreeSet::from([0, 1, 2, 5, 6, 9, 20]);
        for (first_id, page_size) in (0..22).flat_map(|id| (1..9).map(move |size| (id, size))) {
            let read_page = |id| ready(Ok(ids.range(id..).take(page_size).copied().collect()));
            let listed = list_ids_in_pages(first_id, page_size, read_page).now_or_never();
            assert!(listed.unwrap().unwrap().iter().eq(ids.range(first_id..)));
        }
    }
}
