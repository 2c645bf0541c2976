"""Helpers for the reproductions about the controllers."""
import re, urllib.request, urllib.error
from lib import *

def controllers(c): return [i for i, n in c.nodes.items() if "controller" in n["roles"]]
