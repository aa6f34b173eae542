#include "config/key_file.h"

#include <fmt/ranges.h>
#include <sodium.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "common/error.h"
#include "common/file.h"
#include "config/byte_order_mark.h"

namespace epochstore {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxKeyFileBytes = 4096;

}  // namespace

Status read_key_file(const fs::path& path, Credentials& credentials) {
  const auto contents = read_whole_file(path, kMaxKeyFileBytes);
  RETURN_IF_ERROR(contents);
  RETURN_IF_ERROR(check_private_mode(path));
  std::string_view text = *contents;
  text = remove_byte_order_mark(text);
  credentials.previous_secret.reset();
  if (decode_hex(text, credentials.secret)) return {};
  std::array<uint8_t, 2 * sizeof(Secret)> keys{};
  if (!decode_hex(text, keys)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key file {} must hold {} hexadecimal digits, or two such keys during a "
                      "rotation",
                      path.native(), 2 * sizeof(Secret));
  }
  std::copy_n(keys.begin(), sizeof(Secret), credentials.secret.begin());
  std::copy_n(keys.begin() + sizeof(Secret), sizeof(Secret),
              credentials.previous_secret.emplace().begin());
  return {};
}

Status write_key_file(const fs::path& path, const Credentials& credentials) {
  std::string text;
  for (const Secret& key : credentials.list_secrets()) text += encode_hex(key) + '\n';
  return replace_private_file(path, text);
}

Status replace_private_file(const fs::path& path, std::string_view contents) {
  return replace_file(resolve_symbolic_links(path), contents, 0600);
}

Status check_private_mode(const fs::path& path) {
  struct stat file_status{};
  if (::stat(path.c_str(), &file_status) != 0) {
    return make_system_error(errno, "stat " + path.native());
  }
  if ((file_status.st_mode & 0077) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "{} holds a secret, but its mode {:04o} gives other users access: run chmod "
                    "600 on it",
                    path.native(), file_status.st_mode & 0777);
}

std::string encode_hex(std::span<const uint8_t> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

bool decode_hex(std::string_view text, std::span<uint8_t> bytes) {
  size_t byte_count = 0;
  return sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), " \t\r\n",
                        &byte_count, nullptr) == 0 &&
         byte_count == bytes.size();
}

}  // namespace epochstore
