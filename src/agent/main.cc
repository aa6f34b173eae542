#include "agent/agent.h"

int main(int argument_count, char** arguments) {
  return epochstore::agent::run_agent({arguments, static_cast<size_t>(argument_count)});
}
