#include "storage/format/index_directory.h"

#include <algorithm>

#include "storage/format/index_format.h"

namespace epochstore::storage {

std::shared_ptr<const IndexDirectory> IndexDirectory::decode(std::string_view encoded) {
  disk::Directory message;
  if (!message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) return nullptr;
  auto directory = std::make_shared<IndexDirectory>();
  directory->bytes_.resize(encoded.size());
  char* output = directory->bytes_.data();
  const auto store_bytes = [&output](std::string_view bytes) {
    return std::string_view(std::exchange(output, write_bytes(output, bytes)), bytes.size());
  };
  directory->blocks_.reserve(message.blocks().size());
  directory->key_words_.reserve(message.blocks().size());
  for (const disk::Directory::Block& block : message.blocks()) {
    directory->blocks_.push_back({store_bytes(block.last_key()), block.filter(), block.offset(),
                                  block.checksum(), block.size()});
    directory->key_words_.push_back(get_key_word(block.last_key(), 0));
  }
  for (Block& block : directory->blocks_) block.filter = store_bytes(block.filter);
  return directory;
}

int IndexDirectory::find_block(std::string_view sort_key, int first_index) const {
  const uint64_t key_word = get_key_word(sort_key, 0);
  const auto is_below_key = [&](const uint64_t& word) {
    return word != key_word ? word < key_word
                            : blocks_[&word - key_words_.data()].last_key < sort_key;
  };
  return static_cast<int>(
      std::partition_point(key_words_.begin() + first_index, key_words_.end(), is_below_key) -
      key_words_.begin());
}

}  // namespace epochstore::storage
