#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "epochstore/status.h"

namespace epochstore::files {

// A relative path, in which `*`, `?` and `[...]` also match as in fnmatch(), `/` included. It
// selects what it matches, and everything below that.
class PathPattern {
 public:
  // The whole tree.
  PathPattern() = default;
  // Refuses an empty or absolute path, and one with "..". "." is the whole tree.
  static Result<PathPattern> parse(std::string_view text);

  // Empty for the whole tree.
  const std::string& get_text() const { return text_; }
  // The text up to the first wildcard.
  std::string_view get_prefix() const { return std::string_view(text_).substr(0, prefix_bytes_); }
  // For a text that names an existing path, whose wildcards are then ordinary characters.
  void make_literal() { prefix_bytes_ = text_.size(); }
  bool is_literal_path() const { return !text_.empty() && get_prefix().size() == text_.size(); }
  bool selects_path(const std::string& path) const;
  // If the leading components match `path` as in a shell, returns the others, and else nothing.
  std::vector<std::string> list_components_below(const std::string& path) const;

 private:
  std::string text_;
  size_t prefix_bytes_ = 0;
};

// For one component of a PathPattern.
bool matches_name(const std::string& component, const std::string& name);

// Selects the paths that one of `includes` selects, and none of `excludes`.
struct PathFilter {
  static Result<PathFilter> parse(std::span<const std::string> includes,
                                  std::span<const std::string> excludes = {});
  bool is_excluded(const std::string& path) const;

  std::vector<PathPattern> includes;
  std::vector<PathPattern> excludes;
};

}  // namespace epochstore::files
