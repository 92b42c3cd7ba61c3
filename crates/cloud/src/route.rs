//! Where a bucket's requests go, given the region and any endpoint that has been set.

/// The regions that are not under `amazonaws.com`, by how their names begin.
const PARTITIONS: [(&str, &str); 6] = [
    ("cn-", "amazonaws.com.cn"),
    ("eusc-", "amazonaws.eu"),
    ("us-iso-", "c2s.ic.gov"),
    ("us-isob-", "sc2s.sgov.gov"),
    ("us-isof-", "csp.hci.ic.gov"),
    ("eu-isoe-", "cloud.adc-e.uk"),
];

/// What the settings say about the way to a store.
#[derive(Clone, Copy, Default)]
pub(crate) struct Way<'a> {
    pub(crate) endpoint: Option<&'a str>,
    pub(crate) region: &'a str,
    pub(crate) is_dual_stack: bool,
    pub(crate) is_virtual_hosted: bool,
}

/// The way to one bucket.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) endpoint: String,
    /// Whether the endpoint names the bucket already.
    pub(crate) is_virtual_hosted: bool,
    /// Whether it is one of Amazon's directory buckets, which need session keys.
    pub(crate) is_express: bool,
}

impl Way<'_> {
    pub(crate) fn to(self, bucket: &str) -> Route {
        let Self { endpoint, region, is_virtual_hosted, .. } = self;
        let partition = PARTITIONS.iter().find(|(start, _)| region.starts_with(start));
        let domain = partition.map_or("amazonaws.com", |(_, domain)| domain);
        let stack = if self.is_dual_stack { ".dualstack" } else { "" };
        let host = endpoint.map(host_of);
        // At another maker's store, a name like a directory bucket's is only a name.
        let is_amazon = host.is_none_or(|host| host.ends_with(&format!(".{domain}")));
        if let Some(zone) = zone_of(bucket).filter(|_| is_amazon) {
            let host = match host.filter(|host| host.contains("s3express")) {
                Some(zonal) if zonal.starts_with(&format!("{bucket}.")) => zonal.to_owned(),
                Some(zonal) => format!("{bucket}.{zonal}"),
                // A regional endpoint, which a fast log inherits, serves no directory bucket.
                None => format!("{bucket}.s3express-{zone}{stack}.{region}.{domain}"),
            };
            let endpoint = format!("https://{host}");
            return Route { endpoint, is_virtual_hosted: true, is_express: true };
        }
        let endpoint = match endpoint {
            Some(endpoint) => endpoint.to_owned(),
            None if is_virtual_hosted => format!("https://{bucket}.s3{stack}.{region}.{domain}"),
            None => format!("https://s3{stack}.{region}.{domain}"),
        };
        Route { endpoint, is_virtual_hosted, is_express: false }
    }
}

impl Route {
    /// Whether its requests name `bucket`. An endpoint that has been given may name another.
    pub(crate) fn leads_to(&self, bucket: &str) -> bool {
        let (_, place) = self.endpoint.trim_end_matches('/').split_once("://").unwrap_or_default();
        // A name may hold dots, so `acme.live.s3.example.com` begins with the bucket `acme` too.
        let is_service = |rest: &str| {
            rest.is_empty() || rest.starts_with('.') && rest.rfind(".s3").is_none_or(|at| at == 0)
        };
        !self.is_virtual_hosted
            || match place.rsplit_once('/') {
                Some((_, last)) => last == bucket,
                None => host_of(&self.endpoint).strip_prefix(bucket).is_some_and(is_service),
            }
    }

    /// Whether an endpoint that [seems to lead](Self::leads_to) to `bucket` may be that of one with a longer name, as
    /// `acme.live.example.com` is of `acme` or of `acme.live`.
    pub(crate) fn may_name_another(&self, bucket: &str) -> bool {
        let rest = host_of(&self.endpoint).strip_prefix(bucket).unwrap_or_default();
        self.is_virtual_hosted && rest.matches('.').count() > 1 && !rest.starts_with(".s3")
    }
}

/// The zone in the name of a directory bucket, or of an access point to one.
pub(crate) fn zone_of(bucket: &str) -> Option<&str> {
    let base = bucket.strip_suffix("--x-s3").or_else(|| bucket.strip_suffix("--xa-s3"))?;
    Some(base.rsplit_once("--")?.1)
}

fn host_of(url: &str) -> &str {
    let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
    rest.split(['/', ':']).next().unwrap_or(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endpoint_leads_only_to_the_bucket_that_it_names() {
        let endpoint = Some("https://acme.live.s3.us-east-1.amazonaws.com");
        let way = Way { endpoint, is_virtual_hosted: true, ..Way::default() };
        let leads_to = |bucket| way.to(bucket).leads_to(bucket);
        assert_eq!(["acme.live", "acme", "other"].map(leads_to), [true, false, false]);
    }

    #[test]
    fn the_default_endpoint_is_in_the_partition_of_the_region() {
        let endpoint = |way: Way<'_>| way.to("b").endpoint;
        let china = Way { region: "cn-north-1", ..Way::default() };
        assert_eq!(endpoint(china), "https://s3.cn-north-1.amazonaws.com.cn");
        assert_eq!(
            endpoint(Way { is_dual_stack: true, is_virtual_hosted: true, ..china }),
            "https://b.s3.dualstack.cn-north-1.amazonaws.com.cn"
        );
        let usual = Way { region: "us-gov-west-1", ..china };
        assert_eq!(endpoint(usual), "https://s3.us-gov-west-1.amazonaws.com");
    }

    #[test]
    fn a_directory_bucket_is_reached_in_its_zone_at_any_endpoint_of_amazons() {
        let route =
            |endpoint, bucket| Way { endpoint, region: "us-east-1", ..Way::default() }.to(bucket);
        for bucket in ["l--use1-az4--x-s3", "l--use1-az4--xa-s3"] {
            let zonal = format!("https://{bucket}.s3express-use1-az4.us-east-1.amazonaws.com");
            for endpoint in [
                None,
                Some("https://s3.us-east-1.amazonaws.com/"),
                Some("https://s3express-use1-az4.us-east-1.amazonaws.com"),
                Some(zonal.as_str()),
            ] {
                let Route { endpoint, is_virtual_hosted, is_express } =
                    Way { endpoint, region: "us-east-1", ..Way::default() }.to(bucket);
                assert_eq!((&endpoint, is_virtual_hosted, is_express), (&zonal, true, true));
            }
            let local = route(Some("http://127.0.0.1:9000"), bucket);
            assert_eq!(
                (local.endpoint.as_str(), local.is_express),
                ("http://127.0.0.1:9000", false)
            );
        }
    }
}
