#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "epochstore/status.h"
#include "runtime/network/credentials.h"

// A key file has the cluster key in hexadecimal digits, followed during a rotation by the previous
// key.
namespace epochstore {

// Sets `secret` and `previous_secret` of `credentials`.
Status read_key_file(const std::filesystem::path& path, Credentials& credentials);
Status write_key_file(const std::filesystem::path& path, const Credentials& credentials);

// Atomically replaces `path`, or the target of that symbolic link, with mode 0600.
Status replace_private_file(const std::filesystem::path& path, std::string_view contents);
// Refuses a file to which its group or others have access.
Status check_private_mode(const std::filesystem::path& path);

std::string encode_hex(std::span<const uint8_t> bytes);
// Ignores white space. Returns false unless `text` fills `bytes` exactly.
bool decode_hex(std::string_view text, std::span<uint8_t> bytes);

}  // namespace epochstore
