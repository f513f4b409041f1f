# A correct engine. The workers need isofarm on their PATH.
target:
  command: [isofarm, standin, --port, "{port}", --engine, serializable]
isolation: serializable
duration: 2m
