OUTPUT_DIRECTORY ?= ../build/native
CXXFLAGS ?= -O2 -g
REQUIRED_FLAGS := -std=c++17 -pthread -Wall -Wextra -Werror
OBJECTS := $(patsubst src/%.cc,$(OUTPUT_DIRECTORY)/objects/%.o,$(wildcard src/*.cc))

$(OUTPUT_DIRECTORY)/bundle/server: $(OBJECTS)
	@mkdir -p $(@D)
	$(CXX) $(REQUIRED_FLAGS) $(CXXFLAGS) -o $@ $^

$(OUTPUT_DIRECTORY)/objects/%.o: src/%.cc $(wildcard src/*.h)
	@mkdir -p $(@D)
	$(CXX) $(REQUIRED_FLAGS) $(CXXFLAGS) -c -o $@ $<
