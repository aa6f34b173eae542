#include "config/spelling.h"

#include <netdb.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "common/error.h"
#include "common/letter_case.h"
#include "runtime/network/address.h"

namespace epochstore {
namespace {

using DomainsByHost = std::map<std::string, std::set<std::string>>;

std::vector<std::string> list_addresses(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &hints, &entries) != 0) return {};
  std::vector<std::string> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (::getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0) {
      addresses.emplace_back(text.data());
    }
  }
  ::freeaddrinfo(entries);
  return addresses;
}

std::string get_first_label(const std::string& host) { return host.substr(0, host.find('.')); }

bool is_digit(char character) { return character >= '0' && character <= '9'; }

DomainsByHost list_domains_by_host(const std::vector<NodeConfig>& servers) {
  DomainsByHost domains;
  for (const NodeConfig& server : servers) {
    const auto address = split_address(server.address);
    if (address.is_ok() && !server.is_removed) domains[address->host].insert(server.failure_domain);
  }
  return domains;
}

Status check_same_domains(const DomainsByHost::value_type& left,
                          const DomainsByHost::value_type& right) {
  if (left.second == right.second) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{:?} and {:?} name one host, but have the failure domains {:?} and {:?}: use "
                    "one spelling",
                    left.first, right.first, *left.second.begin(), *right.second.begin());
}

}  // namespace

std::string normalize_host(std::string_view host) {
  if (host.ends_with('.')) host.remove_suffix(1);
  const std::vector<std::string> addresses = list_addresses(std::string(host), AI_NUMERICHOST);
  return addresses.empty() ? to_lower_case(host) : addresses.front();
}

std::string normalize_failure_domain(std::string_view failure_domain) {
  std::string normalized;
  char previous = 0;
  for (const char character : to_lower_case(failure_domain)) {
    // A dot starts each number, so that "1-1" differs from "11".
    if (is_digit(character) && !is_digit(previous)) normalized += '.';
    const bool is_leading_zero = character == '0' && normalized.ends_with('.');
    const bool is_separator = std::string_view("-_. \t").find(character) != std::string_view::npos;
    if (!is_leading_zero && !is_separator) normalized += character;
    previous = character;
  }
  return normalized;
}

bool is_same_host(std::string_view left, std::string_view right) {
  const std::string left_name = normalize_host(left);
  const std::string right_name = normalize_host(right);
  return left_name == right_name || left_name == get_first_label(right_name) ||
         right_name == get_first_label(left_name);
}

Status check_spellings(const std::vector<NodeConfig>& servers) {
  const DomainsByHost hosts = list_domains_by_host(servers);
  std::map<std::string, const DomainsByHost::value_type*> hosts_by_name;
  for (const auto& host : hosts) hosts_by_name.emplace(normalize_host(host.first), &host);
  std::map<std::string, std::string> spellings;
  for (const auto& host : hosts) {
    const std::string name = normalize_host(host.first);
    for (const std::string& alias : {name, get_first_label(name)}) {
      const auto other = hosts_by_name.find(alias);
      if (other != hosts_by_name.end()) RETURN_IF_ERROR(check_same_domains(*other->second, host));
    }
    for (const std::string& domain : host.second) {
      const std::string& first =
          spellings.emplace(normalize_failure_domain(domain), domain).first->second;
      if (first == domain) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the failure domains {:?} and {:?} differ only in letter case, separators "
                        "or leading zeros: use one spelling, or distinct names",
                        first, domain);
    }
  }
  return {};
}

std::vector<std::string> resolve_host(const std::string& host) { return list_addresses(host, 0); }

Status check_host_addresses(
    const std::vector<NodeConfig>& servers,
    const std::function<std::vector<std::string>(const std::string&)>& resolve) {
  const DomainsByHost hosts = list_domains_by_host(servers);
  std::map<std::string, const DomainsByHost::value_type*> numeric_hosts;
  std::vector<const DomainsByHost::value_type*> named_hosts;
  for (const auto& host : hosts) {
    if (const auto addresses = list_addresses(host.first, AI_NUMERICHOST); addresses.empty()) {
      named_hosts.push_back(&host);
    } else {
      numeric_hosts.emplace(addresses.front(), &host);
    }
  }
  if (numeric_hosts.empty()) return {};
  for (const auto* host : named_hosts) {
    for (const std::string& address : resolve(host->first)) {
      const auto other = numeric_hosts.find(address);
      if (other != numeric_hosts.end()) RETURN_IF_ERROR(check_same_domains(*host, *other->second));
    }
  }
  return {};
}

std::string choose_failure_domain(const std::vector<NodeConfig>& servers, const std::string& host) {
  std::set<std::string> domains;
  for (auto& [other_host, other_domains] : list_domains_by_host(servers)) {
    if (is_same_host(host, other_host)) domains.merge(other_domains);
  }
  return domains.size() == 1 ? *domains.begin() : host;
}

}  // namespace epochstore
