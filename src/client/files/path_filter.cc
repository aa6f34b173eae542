#include "client/files/path_filter.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

#include "client/files/file_format.h"
#include "common/error.h"

namespace epochstore::files {
namespace {

Status parse_patterns(std::span<const std::string> texts, std::vector<PathPattern>& patterns) {
  for (const std::string& text : texts) {
    Result<PathPattern> pattern = PathPattern::parse(text);
    RETURN_IF_ERROR(pattern);
    patterns.push_back(*std::move(pattern));
  }
  return {};
}

}  // namespace

Result<PathPattern> PathPattern::parse(std::string_view text) {
  if (text.size() > kMaxFilePathBytes) {
    return make_error(ErrorCode::kLimitExceeded, "a path has {} bytes; the limit is {}",
                      text.size(), kMaxFilePathBytes);
  }
  bool is_valid = !text.empty() && !text.starts_with('/') && text.find('\0') == std::string::npos;
  PathPattern pattern;
  for (const std::filesystem::path& component : std::filesystem::path(text)) {
    is_valid &= component != "..";
    if (component.empty() || component == ".") continue;
    pattern.text_ += (pattern.text_.empty() ? "" : "/") + component.native();
  }
  pattern.prefix_bytes_ = pattern.text_.find_first_of("*?[");
  if (is_valid) return pattern;
  return make_error(ErrorCode::kInvalidArgument,
                    R"(path {:?} must be relative to the directory, without ".." or NUL)", text);
}

bool PathPattern::selects_path(const std::string& path) const {
  if (text_.empty()) return true;
  if (path.starts_with(text_) && (path.size() == text_.size() || path[text_.size()] == '/')) {
    return true;
  }
  return !is_literal_path() &&
         ::fnmatch(text_.c_str(), path.c_str(), FNM_LEADING_DIR | FNM_NOESCAPE) == 0;
}

std::vector<std::string> PathPattern::list_components_below(const std::string& path) const {
  const std::filesystem::path pattern(text_);
  auto component = pattern.begin();
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    if (component == pattern.end() || !matches_name(*component, name)) return {};
    ++component;
  }
  return {component, pattern.end()};
}

bool matches_name(const std::string& component, const std::string& name) {
  return ::fnmatch(component.c_str(), name.c_str(), FNM_NOESCAPE) == 0;
}

Result<PathFilter> PathFilter::parse(std::span<const std::string> includes,
                                     std::span<const std::string> excludes) {
  // It is the result of a search that has found nothing, such as on an unmounted drive.
  if (includes.empty()) return Status(ErrorCode::kInvalidArgument, "the list of paths is empty");
  PathFilter filter;
  RETURN_IF_ERROR(parse_patterns(includes, filter.includes));
  RETURN_IF_ERROR(parse_patterns(excludes, filter.excludes));
  return filter;
}

bool PathFilter::is_excluded(const std::string& path) const {
  return std::ranges::any_of(
      excludes, [&](const PathPattern& pattern) { return pattern.selects_path(path); });
}

}  // namespace epochstore::files
