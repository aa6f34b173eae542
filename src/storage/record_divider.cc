#include "storage/record_divider.h"

#include "common/error.h"

namespace epochstore::storage {

Task<Result<Buffer>> RecordDivider::read_part(size_t part_bytes, AccessPattern pattern) {
  const auto byte_count = static_cast<uint32_t>(
      std::min<size_t>(entry_.get_decoded_payload_bytes() - decoded_offset_,
                       std::max(part_bytes, kMinContinuationBytes) / kPieceBytes * kPieceBytes));
  const PayloadRange range{.entry = &entry_,
                           .begin = decoded_offset_,
                           .end = decoded_offset_ + byte_count,
                           .should_decode = false};
  std::vector<TransferRecord> records;
  std::string header;
  if (decoded_offset_ == 0) {
    header = encode_payload_header({entry_.payload_bytes, entry_.checksums});
    records.push_back({sort_key_, entry_.make_record(header), RecordForm::kHeader});
  }
  Buffer part;
  const auto encode_part = [&](size_t /*index*/, std::string_view bytes, const Buffer& /*source*/) {
    records.push_back({sort_key_,
                       {.kind = entry_.kind, .order = entry_.order, .payload = bytes},
                       RecordForm::kContinuation});
    part = encode_transfer_part(records);
  };
  CO_RETURN_IF_ERROR(co_await reader_.visit_payloads({&range, 1}, pattern, encode_part));
  decoded_offset_ = range.end;
  co_return part;
}

}  // namespace epochstore::storage
