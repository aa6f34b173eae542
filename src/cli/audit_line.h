#pragma once

#include <string>

#include "protocol/schema/admin_service.pb.h"

namespace epochstore::cli {

// Returns one line of JSON in ASCII, with its line break; see docs/guides/security.md.
std::string format_audit_line(const wire::AuditRecord& record, const std::string& node_name);

}  // namespace epochstore::cli
