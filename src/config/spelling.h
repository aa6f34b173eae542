#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "config/node_config.h"
#include "epochstore/status.h"

// Two spellings of one host or rack would count as two failure domains, and put two replicas of a
// group where they fail together.
namespace epochstore {

// Equal for names that differ in letter case or a final dot, and for notations of one IP address.
std::string normalize_host(std::string_view host);
// Equal for names that differ only in letter case, separators or leading zeros.
std::string normalize_failure_domain(std::string_view failure_domain);
// Also true for a name without dots and a qualified name that starts with it.
bool is_same_host(std::string_view left, std::string_view right);

// Fails if a failure domain has two spellings, or if two spellings of a host are in different ones.
Status check_spellings(const std::vector<NodeConfig>& servers);

// Returns the numeric addresses of `host`; none if the lookup fails. Blocks.
std::vector<std::string> resolve_host(const std::string& host);
// Fails if one server's host name resolves to the numeric address of a server in another failure
// domain. It looks names up only if `servers` mix both forms.
Status check_host_addresses(
    const std::vector<NodeConfig>& servers,
    const std::function<std::vector<std::string>(const std::string&)>& resolve = resolve_host);

// The failure domain that all servers on `host` share, or else `host`.
std::string choose_failure_domain(const std::vector<NodeConfig>& servers, const std::string& host);

}  // namespace epochstore
