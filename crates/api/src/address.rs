//! Network addresses in the form `HOST:PORT`.

use std::net::{IpAddr, Ipv6Addr};

/// Splits `HOST:PORT`. An IPv6 host is written in brackets, and returned without them.
pub fn parse_address(address: &str) -> Result<(&str, u16), String> {
    let parse_parts = || {
        let (host, port) = address.rsplit_once(':')?;
        let port = port.parse().ok().filter(|port| *port != 0)?;
        if let Some(ipv6_host) = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
            return ipv6_host.parse::<Ipv6Addr>().is_ok().then_some((ipv6_host, port));
        }
        let is_host_character = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        (!host.is_empty() && host.bytes().all(is_host_character)).then_some((host, port))
    };
    parse_parts().ok_or_else(|| {
        format!("expected HOST:PORT with a port from 1 to 65535, but got {address:?}")
    })
}

pub(crate) fn check_connectable(address: &str) -> Result<(), String> {
    let (host, _) = parse_address(address)?;
    if host.parse::<IpAddr>().is_ok_and(|ip_address| ip_address.is_unspecified()) {
        return Err(format!("{address} is a wildcard address, which a client cannot connect to"));
    }
    Ok(())
}

/// `host` is a name or an IP address without brackets.
pub fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
}
