#include "common/hash_vector.h"

namespace epochstore {

const HashFunctions kAvx2HashFunctions{XXH3_64bits_withSeed, XXH3_128bits_withSeed};

}  // namespace epochstore
